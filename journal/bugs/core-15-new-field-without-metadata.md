# core-15: writes with a new field throttled their shard while the metadata group was down

Found by a model tester (core).

## Symptom

Without a metadata majority, a write with a new field got 500 or 504 instead of 503, and 89 of 100 other writes got 429.

## Cause

The leader waited 5 s for the metadata group, but a coordinator's first attempt ends after 3 s. That made the outcome unknown, and counted
as a timeout of the shard.

## Fix

A leader whose node has no metadata lease waits 2.5 s.

## Failed attempts and rejected options

- A shorter timeout in all cases was rejected: after the metadata leader fails, a new field takes an election and a lease of 2 s.
- The first test dropped all metadata messages and expected only 503. It was committed although it failed: a shard on the metadata leader's
  node needs no message.

## Test

`StaleNodeTest.refusesNewFieldsOnTheShardsThatItLeads`.

## Cost and limits

A write in the first 2 s of an outage can still get an unknown outcome.
