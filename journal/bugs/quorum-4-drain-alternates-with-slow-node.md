# quorum-4: a drain onto a slow node transfers a leadership back and forth

Found by a model's test of c592f110, with `replication/drain_alternates_with_slow_node.py`.

- **Symptom.** The drain of a sole replica onto a slow node made 183 transfers in 40 s, and never completed.
- **Cause.** The leadership went to the slow node so that the drained voter could be removed. The rule for slow leaders then gave it back, before the removal.
- **Fix.** A slow leader hands nothing to the voter that is to be removed next. That also covers a lowered `number_of_replicas`.
- **Test.** `MixedPlacementTest.drainOntoASlowNodeCompletes` fails without the fix.
- **Cost.** None.
