# writes-5: a rollover changed the type of a field that was mapped while it ran

Found by a model tester of writes, on real processes of 0.2.0.

- **Symptom.** A bulk introduced a field with `2.5` and `3` on different shards. It was a `float`, and a `long` after the switch.
- **Cause.** Each generation gained the field in a compare-and-set of its own, so different shards could win. A shard that had not begun the
  rollover extended only the active generation, and validation later detected the type anew.
- **Fix.** `MetadataMappingRegistry` maps the same documents in the other generation of the cluster state, and stores both in one command.
  From feature level 2, that command refuses to extend the active generation alone, which covers a sender that has not heard of the rollover.
- **Rejected on paper.** Copying the field's mapping would ignore the `dynamic_templates` of the new generation. Adopting the other generation's
  type at each detection would undo the removal of a field with `null`.
- **Test.** `RolloverFieldTypeTest`. Without the fix, seed 2 failed and seed 1 passed.
- **Cost.** During a rollover, documents with new fields are validated once more. No format changes; at level 1 the race at a rollover's start remains.
