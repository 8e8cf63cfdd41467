# core-302: search nodes raise the budget for the definitions on data nodes, which then run out of heap at every start

A model tester found it on real processes.

- Severity: a crash loop of the data node, with plain use and no fault. It is a remainder of core-252, for an index that this release creates.
- Promise: L2, L3 (docs/api.md#limits).
- Trigger: one data node and three nodes with `--roles search`, each with 640 MB. An index has 2.2 MB of synonyms, 64 shards and no search replicas. It gets 200, although the data node holds 144 M characters and the limit is 42 M.
  An update of the synonyms that removes one rule then stops the data node with an OutOfMemoryError, and it exits again after a restart.
- Cause: metadata/src/main/java/io/cedarline/metadata/group/DefinitionBudget.java:112 and 126 divide by the data and search nodes together, although voters are only on data nodes. Likewise, many data nodes hide the load on a few search nodes (only read).
- Remedy: compute one mean of voters over data nodes and one of search replicas over search nodes, and use the larger (their sum for nodes with both roles).
- d1ffc035: has no such budget, and fails earlier: its node accepted no bulk for 120 s after the creation. `--control` passes on this build (400).
- Script: `limits/search_nodes_hide_definition_copies.py`
- `VIOLATION: the data node ran out of heap; it exited after a restart: True`
- Fix: voters are divided by the data nodes, and search replicas by the search nodes. Cost: none. The script failed without the fix.
