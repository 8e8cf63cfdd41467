# core-12: One failed write in a clean-up merge stalls a reshard

A model tester of the area `core` found it on real processes of release 0.2.0. Section 12 of [its findings](../findings/core.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is [fixed](core-12-failed-cleanup-merge.md). Its script is `tasks/failed_cleanup_merge_stalls_reshard.py`.
