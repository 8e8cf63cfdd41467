# core-255: a get with `stored_fields` omits a field that its node has not learned of

Fixed. A model tester found it on real processes. The list describes the code before the fix.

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

## Fix

After the read, a node without a metadata lease reads the latest state if the request has `stored_fields`, a dynamic template sets `store`, and a document
has a field that the node's mappings lack. The templates themselves are fenced. No sent form changes.

- Test: the script. It depends on a race, so it is not in CI: without the fix, it failed in one of two runs (5 of 546 gets). No Java test covers the fix.
- Cost: such a get or `_mget` waits up to 3 s for the metadata leader, and gets a 503 as a whole without it. While a node has no lease, it parses these documents twice.
- Rejected: confirming every get with `stored_fields`, as `GET _mapping` does. Gets must continue without a metadata majority (R8).
- Rejected: a definition version in the shard's response, which needs a new form and would leave levels 1 to 3 unfixed.
