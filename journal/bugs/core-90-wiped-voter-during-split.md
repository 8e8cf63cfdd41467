# core-90: a shard stays leaderless if one of two voters is wiped during its split

Open. Seed 811 of `ClusterSimulationTest` shows it; it has not been tried on real processes, or against 0.4.0.

A drain leaves a shard with two voters while it splits, and one of them is wiped. The cluster state then routes to the two children. The other voter
still has the parent, with 366 entries of which it knows 362 to be committed, and never gets a leader. Writes get 503 until the simulation gives up.

The likely cause, read in the code: `LostVoterReconciler` restores the lost voter of each route, and no route names the parent any more. The survivor
needs that voter to commit the split. A fix could restore the voter of the ancestor that the peer still hosts.

The test is `ClusterSimulationTest.splitOutlastsTheLossOfOneOfTwoVoters`, which is expected to fail. Any change of the code can change what its seed
does, so the first step of a fix is a scripted test.
