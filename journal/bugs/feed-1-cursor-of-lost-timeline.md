# feed-1: after a start from old disks, a pull cursor skipped new writes

Found by a model tester of the feed. All nodes started from earlier copies of their disks. The client's cursor got a 400 until
new writes took the log past it. Then it was accepted, and the read omitted 100 of 200 new writes with `caught_up: true`.

## Cause

A cursor held only sequence numbers, and the shard used those numbers again.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Apply the leader's `CursorLimit` to pull cursors | A pull consumer has many cursors, and a valid one passes the limit too. |
| Put the Raft term in the cursor | Old disks use terms again. |
| Put the latest event time in the cursor | One clock that was far ahead makes it constant. |
| Put the checksum of the previous entry in the cursor | Needs log reads for each page, and the coordinator can cut a page at any event. |
| A random id for each leadership | Chosen. |

## Fix

A leader logs `BeginEpoch` with a random id before its first entry, or when the feature level rises. The shard state lists the
epochs with their first sequence numbers, and children inherit it. A cursor holds, for each position, the id of the event before
it. A read and a commit compare that id with the shard's.

The id is that of the previous event, and not of the leader that served the read, so a cursor before the lost events stays valid.
A copy that was taken within a term is covered too: the next leader's epoch begins where the copy ends.

## Tests

`FeedServiceTest.pullCursorAfterLostEventsStaysRefusedAndOneBeforeThemContinues` failed before the change.
`cursorOfTheFirstFeatureLevelStaysValidAndGainsEpochsWithoutAnElection` covers the upgrade.

## Cost

- From feature level 2: cursor version 2, shard state version 4, two shard commands, and a flag in `feed.read` and `feed.poll`.
- A cursor grows by about 25 characters per shard.
- The shard state, which each apply writes, grows by about 12 bytes per term that has retained events.
- A cursor from below level 2 has no ids. It stays valid, so its lost events go unnoticed until a read has replaced it.
