# operations-23: After `restore --as` and an alias switch, the retry of a lost write gets 200 and is not applied

A model tester of the area `operations` found it on real processes of release 0.2.0. Section 23 of [its findings](findings/operations.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `operations/lost_write_is_not_reapplied_after_restore_as.py`.
