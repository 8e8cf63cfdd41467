# core-24: after an alias switch, a new write got a 200 and was not applied

Found by a model tester of the core, on real processes.

## Symptom

A client wrote each edit to the former index and through the alias, under one key. The second write got the first one's response, and the
current index kept its old value.

## Cause

The lookup in a former write index accepted every outcome of the key, also one that a request to another name had logged after the switch.

## Fix

From feature level 2, a write to an index that is some alias's former write index puts a Bloom filter of those aliases into its fingerprint.
The lookup for one of them ignores that outcome. A write to the index itself ignores the names, so one key still has one outcome
there.

## Failed attempts and rejected options

The first fix recorded the name that the write had addressed, which caused [core-29](core-29-retry-after-second-alias.md).

Two options were rejected on paper. Skipping the lookup for keys that are dated after the switch misses undated keys, and doubles the retries of
fast clocks. Recording the name in every outcome would double a retry that changes its name across a switch.

## Test

Both cases of `AliasSwitchTest.laterWriteToTheFormerIndexIsNoAttemptOfAWriteToTheAlias` fail without the fix.
`retries/dual_write_is_dropped_after_alias_switch.py` is the first case.

## Cost and limits

Such an outcome detects the reuse of its key by 64 bits instead of 128. Each write request scans the write histories. If the direct write
precedes the switch, the write through the alias still counts as its retry, as it would have a moment earlier.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
