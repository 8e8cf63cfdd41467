# core-4: a follower with a hung disk filled the leader's disk

Found by a model tester (core).

## Symptom

Every fsync of one follower blocked. The leader trimmed nothing, and writes stopped.

## Cause

The follower answered heartbeats, and the leader kept all that a responsive follower lacked.

## Fix

The leader compares each follower's progress every 30 s. It keeps nothing for one that stored no entry, or whose lag grew while the leader's
disk is low.

## Failed attempts and rejected options

Giving up every lagging follower on a low disk was rejected: one that catches up after a copy would need the next copy, forever.

## Test

`CopyTest.followerThatAnswersButStoresNothingDoesNotHoldTheLog`. The case of a growing lag has no test.

## Cost and limits

Such a follower needs a copy afterwards.
