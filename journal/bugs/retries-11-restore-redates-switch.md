# retries-11: a restore replaced the time of an alias switch

Found by a model tester of the fixes for aliases, on real processes; see [its findings](../findings/final-fixes-aliases.md).

- **Symptom.** The retry of a dual write that the backup lacked got a 201, but was not applied.
- **Cause.** The first fix of core-33. `restore` adds an alias's members in turn, which counted as a new switch, and the merge kept that entry.
- **Fix.** A switch away from a restoring index has no time, and the merge keeps the latest one. Using 0 for that caused core-50.
- **Test.** `RestoreTest.aliasThatMovesDuringARestoreKeepsTheLatestSwitchTimeOfTheBackups` fails without the fix. `backup/restore_redates_alias_switch.py` is the first case.
- **Cost.** None.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
