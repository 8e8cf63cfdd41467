# Last findings: the fixes of aliases

A model tested commit 1b698e7f on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## core-29: a keyed retry writes again after a switch, if another alias left the index first
- Promise: B2, W3, H11; docs/cluster.md exempts only a key that the former index got AFTER the switch.
- Trigger: plain use, no fault. `listings-read` moves from listings-1 first. A key reaches listings-1 directly, and then through `listings`
  (the dual write of core-24; 201). `listings` moves. The request through `listings` is repeated unchanged.
- Effect: it is applied in listings-2, overwrites a later acknowledged edit, and makes a second event.
- Cause: 09dc5dbd (core-24). `WriteTargetResolver.isFormerWriteIndex` is true if ANY alias has left the index, so the name is recorded while
  `listings` still writes there. `StoredOutcomes.findOutcome` then ignores that outcome for `listings`.
- Script: retries/retry_doubles_after_second_alias_moves.py: "the retry got 200 from [listings-2] instead of 201 from [listings-1]; the price is 100
  instead of 80, and the feed has 2 events instead of 1". 2 of 2; control passes; 0.2.0 passes: **a regression**.

## core-30: a document that gets a 400 during a rollover maps its fields in the new generation
- Promise: W2, H5, docs/housekeeping.md (new dynamic fields "apply to both generations").
- Trigger: plain use, no fault. A rollover maps `size` as keyword. Meanwhile `{"size":42}` and `{"size":"XL","weight":1}` arrive concurrently;
  the second gets 400 from the old generation. Afterwards `{"weight":2.5}` is saved.
- Effect: `weight` is `float` until the switch, and `long` after it. `range > 2.2` misses the only saved value for good.
- Cause: 3d01ef7f (core-23). `MetadataMappingRegistry.storeBatch` runs `addFields(batch, ...)` on each generation separately, and
  `DocumentValidator.createExtender` swallows the error. The active generation skips the document, but the pending one maps it.
  Only documents that the proposed generation accepted should extend the other.
- Script: writes/rejected_document_maps_field_in_rollover.py: "for 101 of 117 fields, a range above 2.2 misses the only saved value, 2.5; [weight_1]
  was float after that write, and is long after the rollover". 2 of 2; control passes; 0.2.0 passes: **a regression**.
