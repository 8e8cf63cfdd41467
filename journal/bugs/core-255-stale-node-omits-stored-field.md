# core-255: a get with `stored_fields` omits a field that its node has not learned of

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: wrong answer, low; it needs a short partition, and lasts until the node's state has caught up.
- Promise: S1 (gets are linearizable on every node). docs/fences.md#limits lets only `local=true` omit a dynamic field.
- Trigger: a dynamic template has `"store": true`. While a node is cut off, an acknowledged write maps a new field. When the node reaches the shard's leader
  again, `GET /INDEX/_doc/ID?stored_fields=FIELD` answers 200 with the current `_version` and `"found": true`, but without `fields`.
  10, 15 and 21 gets did so in three of three runs. One hung link to the metadata leader alone did not show it.
- Cause: server/src/main/java/io/cedarline/server/document/GetRoutes.java:117 (the line of core-250) reads the source by the coordinator's own mappings,
  and a dynamic field has no fence. Keeping the definition that the get resolved fixes core-250, but not this: the shard would have to report its
  definition's version, or the node confirm its state as `GET _mapping` does.
- Release 0.4.0: has it (22 gets).
- Script: `metadata/stale_node_omits_stored_field.py`
- `VIOLATION: 60 of 651 gets answered 200 without the stored field`
