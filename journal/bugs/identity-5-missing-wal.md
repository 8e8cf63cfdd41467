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

That start had created an empty directory and marked every group with a segment as corrupt, which is durable. From 0.5.0, a start is refused if the directory is missing and the manifest lists
a segment (`MissingLogFileTest.missingSegmentsDirectoryIsRefused`). An empty directory is not refused, because trims after the last checkpoint can leave exactly that.

## An emptied or zero-filled file

The start now also refuses a `log/wal` without any valid frame header, once a store or a checkpointed batch exists. Each start writes a stale frame without records into the last sector, and so does the overwriting of an unreadable block,
so a healthy file always has one. Earlier releases ignore that frame, so it needs no new format, and the check applies to their files too.

| Rejected on paper | Why |
|---|---|
| Compare the size with the configured one | The size follows the heap, and a zero-filled file keeps it. |
| Require an opening frame of the manifest's incarnation | The manifest is committed first, so a crash in between would be refused. Files of 0.3.0 have none. |
| Refuse beside any file in `stores/` | An unused node of 0.3.0 has a zero-filled log beside RocksDB's library. |

Tests: `MissingLogFileTest`, and `emptied_wal_loses_writes.py`. A file that has lost only its last frames is an old disk. The restart marker proves that, and a sole voter then [waits](J9-undetected-old-disks.md#third-attempt); after a reboot nothing does.
