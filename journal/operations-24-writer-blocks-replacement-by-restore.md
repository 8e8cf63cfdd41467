# operations-24: One client write defeats the documented "delete, then restore" procedure

A model tester of the area `operations` found it on real processes of release 0.2.0. Section 24 of [its findings](findings/operations.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `operations/writer_blocks_replacement_by_restore.py`.
