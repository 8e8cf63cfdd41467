# core-182: a backup of a restored index lost the events' earlier positions, so its restore delivered events twice

A model tester found this regression of shared restored events on real processes. No release has it.

- **Symptom.** After a backup, a restore, a second backup and its restore, a consumer received 130 of 200 events again.
- **Cause.** A shared event has the positions of all its recipients, and the shard leader kept those in the consumer's `formerFeeds`. The binary form of a consumer omits that field,
  so every leader other than the coordinating node dropped all earlier positions. The other reader of that form, `RangeRead`, gets its former cursors separately.
- **Fix.** The coordinating node selects the positions, and no message changes.
- **Rejected.** Looking the consumer up in the leader's metadata, which can be older than the restore's references.
- **Test.** `RestoreTest.everyNodeExportsARestoredEventWithThePositionsOfOnlyItsConsumer` failed without the fix. The script is `backup/second_restore_forgets_first_cursor.py`.
- **Cost.** The coordinating node decodes and encodes each page of a restored consumer's backlog once more.
