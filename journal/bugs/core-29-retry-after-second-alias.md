# core-29: a retry wrote again if another alias had left the index first

Found by a model tester of retries, on real processes. The first fix of [core-24](core-24-dual-write-after-alias-switch.md) caused it.

## Symptom

A read alias moved first. One key then reached the index directly and through the write alias. After that alias had moved too, its retry
overwrote a later edit.

## Cause

The outcome recorded the first request's name, and a lookup ignored every other name. This case was known, and the wrong
guess was that no client sends one key to one index under two names. The client of core-24 does, until the switch.

## Fix

An outcome records which aliases had left its index, as an `AliasFilter`. The filter never contains a name that still writes to the index.

## Test

`AliasSwitchTest.retryKeepsItsOutcomeIfAnotherAliasLeftTheIndexFirst` fails without the fix.
`retries/retry_doubles_after_second_alias_moves.py` is the first case.

## Cost and limits

The filter has 24 bits, so that no layout changes. core-24 remains for a former alias that it omits: beyond the first eight of an index, or
where its bits would cover a current name.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
