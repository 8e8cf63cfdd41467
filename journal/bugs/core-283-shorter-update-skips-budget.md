# core-283: a synonym update that is not longer skips the budget, and stops nodes (the rest of core-252)

A model tester found it on real processes.

- Severity: crash of several nodes with plain use; in one run all three exited again at their restart. Every earlier request got 200.
- Promise: L2, L3 (docs/api.md#limits promises a 400), and so B1's availability.
- Trigger: three nodes with heaps of 640 MB. Create an index with 2.2 MB of search synonyms, 24 shards and no replicas, reshard it to 48, and raise `number_of_replicas` to 2 (core-280).
  The cluster is green with about 108 M characters for each node, against a limit of 42 M. Then `PUT _settings` removes one synonym rule.
  Run 1: 2 of 3 nodes exit with `OutOfMemoryError`, and all 3 after a restart. Run 2: 1 exits, and none within 25 s of a restart. Run 3: 2 exit, and none after a restart.
  With `number_of_replicas: 0` (`--control`), the update gets 200 and no node exits.
- Cause: metadata/src/main/java/io/cedarline/metadata/group/DefinitionBudget.java:41 checks the replicas' copies only if the JSON text grows. The raise of the replicas passes unchecked, and so does any change of equal or smaller length,
  although every replica logs and decodes the whole new definition (inferred from the code, without a heap dump).
- d1ffc035: fails earlier. It did not turn green after the raise of the replicas in two runs; in the one whose logs I kept, a node had an `OutOfMemoryError` (core-252).
- Fix: that of [core-280](core-280-replicas-pass-budget.md), which refuses the raise of the replicas. An index that exceeds the budget in another way still has the bug: [core-302](core-302-search-nodes-hide-copies.md) and [core-303](core-303-restored-copies-exhaust-heap.md).
- Test: `limits/synonym_update_beyond_budget_stops_nodes.py`, which now ends at that 400.
- Cost: that of core-280.
