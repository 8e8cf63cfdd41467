# identity-5: a start without `log/wal` loses writes for good

Found by a model tester of the fixes for node identity.

## Symptom

A single node starts after only `log/wal` was moved aside. Its 50 acknowledged writes are missing, also after the file is put back.

## Cause

The check of [core-10](core-10-missing-log.md) covered only the manifest. The start committed a new incarnation, which retired the frames of the moved file.

## Fix

`requireLogForState` also requires the write-ahead log. It now ignores `lost+found`, which the tester noticed would stop a new node.

Refusing every manifest without that file was rejected on paper: a crash during the first start leaves exactly that state, before any store exists.

## Test

`MissingLogFileTest`. The tester's case passes on real processes.

## Cost and limit

A node that has lost only this file no longer catches up by itself; the operator empties its data directory. A file that was emptied, not removed, is not refused.

The tester once saw a red shard after a start without `log/segments`, also after the directory was put back. That was not reproduced or changed.
