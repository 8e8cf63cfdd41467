# history-4: a UUIDv7 retry writes again if the former index is deleted before the alias returns

Found by a model tester of recorded histories.

## Symptom

After `DELETE old` and `PUT new/_alias/name`, the retry got 201 and a second event.

## Cause

`WriteHistoryPlanner` dropped the key time floor of a name without an alias.

## Fix

An unused name keeps its floor, until an index takes the name. The same mistake affected a deleted index whose name became an alias in a later
request, so a deletion records a floor for the index's own name too. An unfinished restore records none, because it accepted no write.

## Test

`AliasSwitchTest.nameThatIsUnusedBetweenTwoIndicesRefusesKeysThatDateFromTheFirst`.

## Cost

The cluster state holds the floors of up to 10,000 unused names; the oldest are dropped.

## Rejected options and remaining cases

Keeping the floor for a re-created index would refuse new writes from clients with slow clocks after every re-creation. An index with consumers cannot be
deleted, so no consumer sees both writes.

## Outcome in 0.4.0

A re-created index now keeps the floor: a refusal for the length of a client's clock error is better than a doubled write. A restore still ends the floor, so
that lost writes can be retried. `AliasSwitchTest.keyThatPredatesADeletionIsRefusedBeforeAndAfterTheIndexIsCreated` and
`RestoreTest.restoreOfADeletedIndexAcceptsKeysFromBeforeTheDeletion` test both.

## The floor preceded the fence

A model tester ran nine writers with new UUIDv7 keys on three nodes while their index was deleted, or replaced by `remove_index`, and then retried the acknowledged
writes. Without any fault, 3 to 11 were applied again in each of six trials. None was in three trials that switched the alias before the deletion.
The floor was the time of the deletion's command, but the index saves writes until it logs the fence, which a partition can delay without limit.

| Option | Result |
|---|---|
| Raise the floor when the deletion completes | Alone, it fails the test's alias case: a retry that waited for the fence keeps the earlier floor. |
| Also let writes to the name wait for that completion, and resolve again (chosen) | No doubled write in six trials. Each writer's one write in progress gets a 422. Those writes need the metadata leader. |
| Refuse all dated keys while the deletion is pending | Not built: the advice to use a new key would fail until the completion. |
| Take the floor from the latest key time that the shards have stored | Not built. It needs a new message, and one key from a wrong clock would block the name. |

A client clock that is 2 s ahead still doubles a write from just before the deletion of the current write index, and one that is 2 s behind
gets 422 for a new write just after it. Only the last option would end both. This is history-11.

Tests: `PendingFenceTest.aKeyThatADeletedIndexSavesBeforeItsFenceIsNotAppliedAgain`, and
`RestoreTest.aliasThatMovesFromADeletedSourceToItsRestoreAcceptsEarlierKeys` for the exception.

## The floor comes from the saved keys (history-11)

The last option above was cheaper than assumed: each shard already logs a bound on its keys' times, for the retention watermark. After the fence, the metadata leader
reads it from every shard, and `RecordKeyTimeBound` stores it. For a deleted write index it raises the floor. For a former write index it replaces the guess of a
midpoint between switch and deletion, which failed in the same way when the deletion followed at once. It is limited to a minute past the leader's clock, so a
key from a wrong clock blocks the name for that minute only. A slow client still gets 422 for the length of its error.

Refusing keys that are dated ahead would close the remainder, but would stop clients that work today. `FastClientClockTest` tests the three cases.

## An abandoned restore (history-12)

The start of a restore ends the floor, and the deletion of an unfinished index set none. It now sets one for the index's own name, which the next restore ends again.
Keeping the earlier floor until the restore has finished would need a second floor, because the backup's own is merged in before that.
`RestoreTest.abandonedRestoreKeepsRefusingKeysFromBeforeTheDeletion` tests it.

## More than 10,000 unused names

The dropped floors are now folded into that of the reserved name `_unlisted`, which every name inherits when it comes into use without a history. Applying it at each write was rejected on paper, because
it would refuse queued edits to names that were never deleted. It needs no new form. The floor `_upgrade` could be dropped as the oldest too, and no longer is. Test: `WriteHistoryPlannerTest`.
