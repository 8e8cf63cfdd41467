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
