# cluster-3: wiped last seed cannot rejoin

Found by a model tester of node identity, on real processes. **Open**. The fix of [identity-4](identity-4-foreign-join.md) caused it.

- **Symptom.** A node is wiped, and its other seeds have been removed from the cluster: it does not rejoin.
- **Cause**, read in the code. `discoverState` asks connected nodes only if `seeds` names no other node.
- **Test.** `wiped_last_seed_cannot_rejoin.py` is an expected failure.
