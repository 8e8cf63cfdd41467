# core-14: Pull reads of an unavailable shard block the feed reads of every index on their node

A model tester of the area `core` found it on real processes of release 0.2.0. Section 14 of [its findings](findings/core.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is open, and no fix has been attempted. Expected to fail: `core/unavailable_shard_holds_feed_read_slots.py`.
