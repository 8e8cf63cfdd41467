# core-33: a retry wrote again after an alias's rollback

Found by a model tester of outcomes, on real processes; see [its findings](../findings/last-fixes-outcomes.md). The fix of
[core-24](core-24-dual-write-after-alias-switch.md) caused it.

## Symptom

A key was used on an alias's former index, and through the alias after it had returned. Once the alias had moved again, a retry overwrote a later edit.

## Cause

The outcome's Bloom filter still recorded that the alias had left the index.

## Fix

Each former index has a `switchMillis`, which exceeds those of all listed switches. An outcome records the latest one of its index, and a lookup
ignores it only if its alias had left by then. The outcome also records a hash of the addressed name, so that no clock error can hide a write
from the alias that it went through.

## Rejected options

| Option | Why not |
|---|---|
| Salt the filter with the switch | A current alias's future salt cannot be excluded, so a false positive would double a plain retry. |
| Accept every outcome after a rollback | core-24 would return for all dual writes after a second switch. |
| Compare state versions | A restore starts them again. |
| Compare `fencedMillis` | It advances while the fence is pending, so dual writes of that period would be dropped. |
| Rewrite the outcome when it answers another name | A replay would need a log entry of a new type. |

## Test

`AliasSwitchTest.retryKeepsAnOutcomeThatWasStoredBeforeTheAliasReturned` fails without the fix, and `retryKeepsItsOutcomeIfTheClocksStepBackBetweenTwoSwitches`
without the two guards against clock errors. `retries/retry_doubles_after_alias_rollback.py` is the first case.

## Cost and limits

- Feature level 2 has one more field in the cluster state and in a backup. Such an outcome detects the reuse of its key by 40 bits instead of 64.
- After the second switch, the retry of a dual write gets the former index's response, as in 0.2.0; nothing is written. The filter got that case right.
  `retryOfADualWriteKeepsItsResponseAfterASecondSwitch` is expected to fail.
- The doubled write can recur if the metadata leader's clock steps back between the two switches, to before the first.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
