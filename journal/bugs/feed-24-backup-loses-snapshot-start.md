# feed-24: a backup lost the start of a consumer whose sink had not answered

Found by a model tester of the fix of [clients-54](clients-54-restored-snapshot-in-empty-sink.md).

- **Symptom.** After a leader change with the sink down, a restored consumer's snapshot was `delivering` again. After the next backup and restore, its
  start was `now`: the usual `PUT` got 409, and an empty sink was accepted.
- **Cause.** `restore` took every status but `completed` for an unfinished snapshot. The status itself is intended, and by the code is the same without a restore: a sink that
  has not answered this leader may have lost the copies.
- **Fix.** A snapshot is also finished if all its copies were logged before the backup, and none is in the backlog.
- **Test.** `RestoreIT.snapshotIsCompletedOnlyForTheSinkThatHasItsCopies`. In `backup/restored_snapshot_returns_to_delivering.py`, the `PUT` now gets 200 and the empty sink is
  refused; its first version also required `completed` while the sink was down.
- **Cost.** A field in the manifest.
