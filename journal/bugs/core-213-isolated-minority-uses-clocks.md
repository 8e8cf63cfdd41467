# core-213: isolated minority uses clocks

Open. A model tester found it on real processes, at 262939b5. Commit 549a9604 introduced it.

- **Symptom.** Three of seven nodes have overruled clocks, and are cut off together: their shards date events in the future, and refuse new UUIDv7 keys with a 422.
- **Cause**, read in the code. in `ClusterClock.Comparison.addAnswer`, any three nodes that answer are a majority, at any cluster size, and replace the correction of the real majority. `breakTie` is not reached.
- **Test.** `clocks/isolated_minority_uses_overruled_clocks.py`, which is expected to fail.
