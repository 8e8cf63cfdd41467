# feed-3 and operations-12: a start time before a restore skipped events

Found by two model testers, of the feed and of operations. After a restore of 20,000 documents, a consumer with an earlier
start time got a 200 and `caught_up` with none of their events, instead of a 410.

## Cause

`HistoryReader.findSequenceAt` asked only the oldest retained entry whether events precede it. `BeginImport` raises the floor's
sequence number but not its log index, so until a trim that entry is from before the restore, and knows of no event.

## Fix

The search already counts `BeginImport` as an event. If the entry that it finds starts below the floor, the time is now refused,
where the result used to be raised to the floor.

`HistoryTest.timeBeforeARestoreIsTrimmedEvenIfTheLogIsNot` failed before the change. The fix costs nothing, and changes no format.
