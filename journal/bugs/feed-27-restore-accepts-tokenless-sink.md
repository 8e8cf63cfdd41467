# feed-27: a restore accepts a sink without tokens that its source refuses

Found by a model tester of the fix of [operations-33](operations-33-restore-accepts-refused-cursor.md). After a start from an old disk, 100 writes, a backup and
a restore, such a sink skipped those writes in two cases. `backup/restore_ignores_cursor_limit.py` shows both.

- **Fixed: the refused sink gets a new address** (`--moved`). The refusal was matched by URL. If the cursor limit was still active at the backup, it now
  applies to every sink. The test is `FeedTimelineTest.refusedSinkIsRecognizedAtANewAddressWhileTheLimitIsActive`. A correct sink without tokens that has stopped at exactly that cursor is refused too.
- **Open: the sink is down from that start until the restore.** The backup has only an active limit, which every election logs while a sink is down. A correct sink that
  recovered after the backup is also above that limit, and gives the same answers. Refusing both would fail restores after an ordinary outage of a sink, so as in
  [J5](J5-high-sink-cursor.md), only tokens can tell them apart.
  Sending all restored events to both would double them in the correct sink, and `backup` cannot ask a sink that is down.

## Outcome

Fixed. A sink without tokens fails its consumer, and a former cursor without a token needs a decision. See [unverified-cursors.md](../unverified-cursors.md).
