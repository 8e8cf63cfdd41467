# core-16: One unreadable sector in the unused part of `log/wal` stops every start

A model tester of the area `core` found it on real processes of release 0.2.0. Section 16 of [its findings](../findings/core.md) has the
trigger. Each start exited with `Input/output error`.

**Cause.** The replay scans every sector of the ring, and did not handle a failed read.

**Fix.** After a failed read, `SectorReader` reads sector by sector. The start continues if the restart marker proves the replay
complete, or if no unreadable sector is where the next frame would be. After its checkpoint it overwrites those sectors. Otherwise it
fails with the file, the offset and the steps for a rebuild. Treating every such sector as damage was considered and not built: a
transient error would discard the last writes of a sole replica.

**Tests.** `LogDamageTest.unreadableUnusedSectorIsOverwritten` and `unreadableFramePreventsTheStart`; `disks/unreadable_wal_sector_prevents_start.py`.

**Cost.** None without read errors. After a reboot, an unreadable sector at offset 0 or right after the last frame still prevents the start.
