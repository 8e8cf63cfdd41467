# connectors-2: a file with ids was loaded again after a restore

Found by a tester, which is a model, with `load/load_repeats_file_with_ids_after_restore.py`.

The same command made 100 further events and reverted an edit. Only a checkpoint under the old index UUID knew of the load.

Every file now has a record in the index, which backups keep; [load-progress](../load-progress.md) has the design and its costs. The tests are
`LoadRepeatIT.aRestoredIndexKnowsHowFarAFileWithIdsWasLoaded`, `aCheckpointWithoutARecordPreventsARepetitionAlsoAfterARestore` and
`LoadIdentityIT.aBackupHasTheProgressOfALoadUnlessItWroteMeanwhile`.
