# clients-173: a killed load with ids whose file was replaced blocks later files without ids, until its record is deleted

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** A later load is told to finish a load whose content no longer exists.
- **Cause**, read in the code. `OwnIdPlanner` leaves the superseded record unfinished, and `DerivedIdPlanner.beginLoad` counts it.
- **Fix.** An unfinished load with `--id-field` does not count once the checkpoints show later content at each of its paths. Deleting its record would let another machine
  repeat the old file, and marking it complete would make that machine skip the unsent rows.
- **Wrong guess.** The first version ignored every replaced load. `LoadSequenceIT` failed: a file without ids can be resumed from a copy, and would then double rows.
- **Limit.** A record has no paths, and shows ids only through `--id-field`. So another state directory, or a load with an `_id` column, still gets the refusal, which names the request that abandons the load.
- **Test.** A unit test that the second fix removed, and `load/superseded_load_blocks_later_files.py`.

## The second fix

The case was removed: an unfinished load with ids blocks no file, as in 0.4.0. The refusal never protected much, because a file with ids is not compared with the documents if it comes second.
A load shows its ids by `--id-field`, or by `only_own_ids` in its progress. So at level 3, which has no progress, one with an `_id` column still blocks.
`LoadRepeatIT.anUnfinishedFileWithIdsBlocksNoFileWithoutIds` failed without the fix, and replaces `LoadHistoryTest`, whose method is gone.
`load/superseded_load_blocks_later_files_at_level_3.py` shows the remainder, and is expected to fail.
