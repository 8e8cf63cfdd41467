# core-252: an index with many shards and a large definition stopped all nodes

A model tester found it on real processes with heaps of 505 MB. The creation of 64 shards with 2.4 MB of synonyms stopped all three nodes, and they did not start again. Release 0.4.0 has it.

The cause: every replica logs and decodes the whole definition, and the budget counted it once.

| Attempt | Result |
|---|---|
| Share the decoded texts | Fixes core-253, but all nodes still exit. The log entries are copies too. |
| Also refuse beyond 1/16 of the heap for each node's replicas, and 1/8 for changes | At 54 MB, which that allows, one node exited in a run with a reshard, ten new fields and a restart. |
| Refuse beyond 1/32 and 1/16 | The same run passes at 27 MB, but the working index of core-253 cannot be created. |
| Refuse beyond 1/16 (chosen) | It allows both. |

The check runs only when a definition changes or a reshard starts, so it never refuses a move or a drain. It takes the mean of the nodes.

- **Tests:** `MetadataGroupTest.definitionBudgetCountsTheCopyOfEachReplica`, and `limits/definition_of_many_shards_exhausts_heap.py`.
- **Cost:** some indices that worked are refused on small heaps. At 14 GiB, a node can hold 390 replicas with such a definition.
- **Remainder:** a node that already holds such an index needs a larger heap to start. The removal of nodes raises the mean unchecked; see [core-280](core-280-replicas-pass-budget.md).
