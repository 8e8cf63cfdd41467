# cluster-5, limits-13: a replica stayed failed after an I/O error in a compaction or flush

Found by a model tester (cluster).

## Symptom

One failed read in a compaction on each node left a shard without a leader until a restart.

## Cause

RocksDB returns such an error from the next write or flush, and only errors of reads led to a reopening.

## Fix

A replica reopens 30 s after any I/O error, unless it has been replaced.

## Test

`DiskRecoveryTest.replicaThatFailedOnAWriteErrorReopens`.

## Cost and limits

A replica with a lasting error fails again every 30 s.
