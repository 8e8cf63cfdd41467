# backup-4: older backup lowers sequence numbers

Found by a model tester of backups, on real processes. Release 0.2.0 has it too.

- **Symptom.** A backup of a restored index is restored, and then an older backup: `_seq_no` falls, so a sink that compares it discards later edits.
- **Cause**, read in the code. `MIN_SEQUENCE_GAP` puts the restore of a restored index 12.7 days ahead of the clock. The older backup's restore knows only that backup and the clock.
- **Fix.** A restore starts at 1,000 times the epoch milliseconds, which no shard passes. The gap is added only if the backup is ahead of the clock.
- **Test.** `RestoreIT.restoreOfAnOlderBackupContinuesAboveTheRestoreOfARestoredIndex`.
- **Cost.** None. The order between restores depends on the clocks, as before. An index that 0.2.0 has put ahead of the clock stays above a later restore until the clock passes it.
