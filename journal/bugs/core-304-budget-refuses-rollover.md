# core-304: an index with over half of the budget for copies can never roll over

A model tester found it on real processes.

- Severity: a refused request with plain use; no data is harmed. The index was admitted, and cannot follow the message's advice to use fewer shards.
- Promise: H1, L3. docs/api.md#limits and CHANGELOG.md apply this limit to "a new index, a reshard or more replicas", and name no rollover.
- Trigger: one node of 640 MB, and an index with 2.2 MB of synonyms and 12 shards (27 M of 42 M characters). A rollover that changes one field's type gets 400 "would have 53931288 characters".
- Cause: metadata/src/main/java/io/cedarline/metadata/group/DefinitionBudget.java:124 counts the active and the pending definition. Since d960825e a new index may fill the whole limit, so no room remains for the second; before, it could fill half.
- Remedy: count only the larger of an index's definitions, or give a rollover twice the limit; or document it. With 18 shards (41 M), twelve updates of synonyms in a row did no harm.
- d1ffc035: does not have it; the same rollover completes there with the same heap.
- Script: `limits/budget_refuses_rollover.py`
- `VIOLATION: the rollover got 400: the copies of settings and mappings in one node's replicas would have 53931288 characters, but the heap allows 41943040; use fewer shards or replicas, add nodes, or give the nodes more memory`
- Fix: only the larger of an index's definitions counts. Cost: a rollover can take twice the limit. The script failed without the fix.
