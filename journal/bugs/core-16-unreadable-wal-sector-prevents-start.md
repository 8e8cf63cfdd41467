# core-16: One unreadable sector in the unused part of `log/wal` stops every start

A model tester of the area `core` found it on real processes of release 0.2.0. Section 16 of [its findings](../findings/core.md) has the
trigger. Each start exited with `Input/output error`.

**Cause.** The replay scans every sector of the ring, and did not handle a failed read.

**Fix.** After a failed read, `SectorReader` reads sector by sector. The start continues if the restart marker proves the replay
complete, or if no unreadable sector is where the next frame would be. After its checkpoint it overwrites those sectors. Otherwise it
fails with the file, the offset and the steps for a rebuild. Treating every such sector as damage was considered and not built: a
transient error would discard the last writes of a sole replica.

**Tests.** `LogDamageTest.unreadableUnusedSectorIsOverwritten` and `unreadableFramePreventsTheStart`; `disks/unreadable_wal_sector_prevents_start.py`.

**Cost.** None without read errors.

## The first sector

After a reboot, an unreadable sector at offset 0 prevented every start, because the next frame may have wrapped. Such a frame is longer than the rest of the ring,
so it overwrites every header within that length. If one of those headers is intact, the start now continues
(`LogDamageTest.unreadableFirstSectorPreventsAStartOnlyIfItMayHoldANeededFrame`; all 70 positions of the last frame were refused before).

## What stays

The start is refused if the sector holds a frame that no checkpoint covers, or if a later frame would begin in it. The first is the case of
`disks/unreadable_first_wal_sector_prevents_start.py`, whose node is too new for a checkpoint.

Starting anyway and recovering from the peers was rejected on paper. The start retires the frames, and the node cannot tell what the lost ones held: they may have
created a group with one voter. It cannot tell either whether the error is transient, or whether the only other copy is intact. The refusal keeps the data, and its
message has the steps for a rebuild.
