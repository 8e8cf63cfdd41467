# core-18: A pull consumer never gets the backlog of an available shard whose page takes over 1 s

A model tester of the area `core` found it on real processes of release 0.2.0. Section 18 of [its findings](findings/core.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `core/slow_shard_is_never_read.py`.
