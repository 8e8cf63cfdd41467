# operations-3: a node of another cluster destroys the metadata group

Found by a model tester of the operator's tools.

## Symptom

A new cluster reuses the names and addresses of an old one. One node starts on its old disk, wins the metadata election with its
higher term, and the others commit its entries. The group never has a leader again.

## Cause

Only discovery, heartbeats and submissions compared the cluster's UUID. Raft messages, placement actions, copies and health
reports passed on the cluster's name.

## Fix

The transport checks it, so every RPC is covered. `Hello` and its answer carry a `PeerIdentity` after the fields that 0.2.0 reads.

A node that has not joined has no UUID, and its connections outlive the join. Each end therefore compares the peer's UUID with
its own at every message, and a sender that has joined since its hello repeats the hello on the same connection. Closing the
connections at the join was rejected on paper: it would fail the bootstrap's own requests. `metadata/runs` keeps a second copy of
the UUID, for a node whose `cluster-state` is damaged.

## Tests

`IdentityAdmissionTest.nodesOfDifferentClustersExchangeNoMessage` and `connectionFromBeforeTheJoinIsCheckedAgain`.

## Cost and limit

A map lookup and two UUID comparisons per message; not measured. Below feature level 2, a peer without an identity is admitted,
so a foreign node that runs 0.2.0 is refused only from level 2 on.
