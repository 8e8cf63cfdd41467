# feed-26: released backup completes snapshot in empty sink

Found by a model tester, on real processes; see [its findings](findings/last-fixes-metadata.md).

- **Symptom.** A backup of 0.2.0 is restored, and a snapshot consumer's sink is empty: the snapshot is `completed` without any copy.
- **Cause.** Such a backup has no former feeds, so the sink is not checked.
- **Fix.** None yet.
- **Test.** `feed/released_backup_completes_snapshot_in_empty_sink.py` is expected to fail.
