# feed-22: restore accepts cursor without position

Found by a model tester, on real processes; see [its findings](findings/last-fixes-metadata.md).

- **Symptom.** A cursor from a first read that missed a shard is reused after a later commit and a restore: it skips events without an error.
- **Cause.** `KeyedFeed.lacksEventsFrom` ignores ranges without a position.
- **Fix.** None yet.
- **Test.** `feed/restore_accepts_cursor_without_position.py` is expected to fail.
