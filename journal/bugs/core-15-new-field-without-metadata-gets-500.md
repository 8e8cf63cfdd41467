# core-15: Without a metadata majority, writes with a new field make all writes of their shard fail with 429

A model tester of the area `core` found it on real processes of release 0.2.0. Section 15 of [its findings](../findings/core.md) has the
trigger, and a cause that was read in the code but not confirmed.

It is [fixed](core-15-new-field-without-metadata.md). Its script is `writes/new_field_without_metadata_gets_500.py`.
