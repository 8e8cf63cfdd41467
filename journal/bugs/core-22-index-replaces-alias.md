# core-22: a UUIDv7 retry wrote again once an index had its alias's name

Found by a model tester of the core, on real processes.

## Symptom

An alias was removed, an index took its name, and the alias's former index was deleted. The retry of a saved write then overwrote a later
one.

## Cause

`WriteHistoryPlanner` reset the key time floor of every name that an index has. The fix of [history-4](history-4-two-step-alias-switch.md)
had meant that only for a re-created index.

## Fix

From feature level 2, an index keeps the floor that its name got as an alias.

## Test

Both cases of `AliasSwitchTest.indexThatReplacesAnAliasRefusesKeysThatDateFromIt` fail without the fix.
`retries/retry_doubles_after_index_replaces_alias.py` is the first case.

## Cost and limits

Such an index refuses the keys of a client whose clock is behind until that clock has passed the floor, as an alias does.
