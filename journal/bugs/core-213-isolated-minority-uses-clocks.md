# core-213: isolated minority uses clocks

A model tester found it on real processes, at 262939b5. Commit 549a9604 introduced it.

- **Symptom.** Three of seven nodes have overruled clocks, and are cut off together: their shards date events in the future, and refuse new UUIDv7 keys with a 422.
- **Cause**, read in the code. in `ClusterClock.Comparison.addAnswer`, any three nodes that answer are a majority, at any cluster size, and replace the correction of the real majority. `breakTie` is not reached.
- **Test.** `clocks/isolated_minority_uses_overruled_clocks.py`, which is expected to fail.
- Fix: a majority is one of all nodes, at every cluster size. Counting only the nodes that answer was a guess about the others.
  That alone did not pass the script: a correction now also stays while only a minority answers, and not just while no peer does.
- Test: the script.
- Cost: while half of the nodes are stopped and not removed, no clock is overruled, and a jump cannot be accepted from peers, as with up to five nodes.
