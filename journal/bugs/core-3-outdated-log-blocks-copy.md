# core-3: an outdated log took the space of the copy that should replace it

Found by a model tester (core).

## Symptom

A full voter was down while the others trimmed a backlog. After its return it refused every copy, and its shards refused writes.

## Cause

A replica dropped its data only after staging the copy beside it.

## Fix

If the copy does not fit, and the log lacks the copy's last entry, the replica records its vote and that entry, and drops its data. That is
the state after a crash during an installation, so the same rules protect it.

## Test

`CopyTest.followerDropsItsOutdatedLogIfTheCopyDoesNotFitBesideIt`.

## Cost and limits

The replica cannot vote until a copy fits. It could not store entries before either.
