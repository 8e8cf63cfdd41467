# core-50: a switch at the end of a restore doubled a retry

Found by a model tester of the core, on real processes; see [its findings](../findings/final-corrections-core.md).

- **Symptom.** An alias left a restoring index after its references were restored. A retry then overwrote a later edit.
- **Cause.** The fix of retries-11 gave that switch the time 0, and no merge followed.
- **Fix.** Such a switch is `UNDATED`, and gets the time of the index's opening if no backup dates it.
- **Test.** `RestoreTest.switchThatNoBackupDatesGetsTheTimeOfTheOpening` fails without the fix. `backup/switch_during_restore_doubles_retry.py` is the first case.
- **Cost.** None.
