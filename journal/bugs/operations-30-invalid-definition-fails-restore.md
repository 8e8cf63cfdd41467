# operations-30: one definition that cannot be built failed a whole restore

Found by a model tester of the operator's tools, on real processes.

- **Symptom.** The backup verified, but `restore` exited with 1, and left the other index unfinished.
- **Cause.** `RestoreSpec` required a usable definition, although shards apply their logs without one.
- **Fix.** The index is restored as it was: it serves gets and feeds, and a rollover corrects it. It needs feature level 2, because such a definition stops a node of 0.2.0.
- **Test.** `RestoreTest.definitionThatCannotBeBuiltIsRestored`.
