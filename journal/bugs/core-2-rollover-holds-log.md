# core-2: a rollover that waited for disk space held the log

Found by a model tester (core).

## Symptom

A voter fell below 1 GiB during a build. Its log then grew until writes stopped for good.

## Cause

The paused build kept its snapshot and every later entry, so it waited for space that only its own end released.

## Fix

Below 768 MiB, a paused build is discarded and holds nothing. It starts again from a new snapshot above 1 GiB.

## Failed attempts and rejected options

- Discarding at 1 GiB was rejected: a short dip would cost a whole build.
- The first test lowered the space before the rollover, and passed without the fix. It now does so during the build.

## Test

`DiskFaultTest.rolloverThatWaitsForDiskSpaceReleasesTheLog`.

## Cost and limits

The work of the build is lost. A build that itself fills the disk is repeated until space is freed, but writes continue.
