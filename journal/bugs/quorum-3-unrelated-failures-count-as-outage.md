# quorum-3: a new metadata leader takes unrelated failures for one outage

Found by a model's test of c592f110, with `replication/unrelated_failures_count_as_outage.py`.

- **Symptom.** One node has long been dead, and then the metadata leader dies. Health says that both fell silent together, and the rebuild waits for `outage-timeout`.
- **Cause.** A leader measures every silence from the start of its term at the earliest, and `OutageTracker` took equal silences for an outage.
- **Fix.** Every node notes when it first sees another marked as not live. A leader uses that time to tell whether losses belong together. The timeouts still start with its term, so no rebuild starts earlier than its `dead-node-timeout`.
- **Test.** `MixedPlacementTest.newMetadataLeaderTellsAnEarlierLossFromThatOfItsPredecessor` fails without the fix. The next case checks that losses 20 s apart remain one outage.
- **Cost.** If the metadata group has no leader for longer than `dead-node-timeout` in the middle of an outage, the losses before and after count as separate.

A leader that itself started less than `dead-node-timeout` before the second loss cannot date the first, and waits as for an outage.
A time in the cluster state would cover that, but needs a new format and trusts wall clocks. Treating every marked node as an old loss would split real outages.

`restartedMetadataLeaderTellsAnEarlierLossFromThatOfItsPredecessor` shows that case, and is expected to fail.
