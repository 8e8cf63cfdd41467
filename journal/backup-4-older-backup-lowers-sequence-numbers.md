# backup-4: older backup lowers sequence numbers

Found by a model tester of backups, on real processes. **Open**. Release 0.2.0 has it too. No fix was tried.

- **Symptom.** A backup of a restored index is restored, and then an older backup: `_seq_no` falls, so a sink that compares it discards later edits.
- **Cause**, read in the code. `MIN_SEQUENCE_GAP` puts the restore of a restored index 12.7 days ahead of the clock. The older backup's restore knows only that backup and the clock.
- **Test.** `older_backup_lowers_sequence_numbers.py` is an expected failure.
