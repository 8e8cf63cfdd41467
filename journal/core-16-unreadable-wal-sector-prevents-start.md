# core-16: One unreadable sector in the unused part of `log/wal` stops every start

A model tester of the area `core` found it on real processes of release 0.2.0. Section 16 of [its findings](findings/core.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `core/unreadable_wal_sector_prevents_start.py`.
