# core-280: more replicas passed the budget for definitions, which then refused other indices

A model tester of the fix of core-252 found it on real processes. After a raise of `number_of_replicas`, no index accepted a new field, and the cluster's own backup was refused. No release has it.

- **Cause:** the check counted placed replicas, and ran only when a text grew. Once over the limit, it refused any growth.
- **Fix:** it counts the configured copies, at every change of a definition. It refuses only a change that adds over 1% of the budget. A restore may reach 1/4 of the heap, because a backup of a cluster that worked must open; 30% stopped the nodes in core-252.
- **Test:** `limits/raised_replicas_block_other_indices.py`.
- **Cost:** many small changes, or a restore near its limit, can still exhaust a small heap.
