# operations-9: two restores of a backup of a restored index reuse sequence numbers

Found by a model tester of operations.

## Symptom

Both started at one `_seq_no`, so the `if_seq_no` of a lost write matched another write.

## Cause

The start was the higher of the clock and the backup's sequence number plus 2^40. For a restored index the second is 12.7 days ahead.

## Fix

The command adds the age of the backup to its sequence number, so both terms rise with time.

## Test

`RestoreIT.laterRestoreOfARestoredIndexContinuesAboveTheEarlierOne`.

## Cost

It depends on the clock of the machine that runs `restore`.

## Rejected options and remaining cases

A persistent counter would not help a restore into a new cluster.
