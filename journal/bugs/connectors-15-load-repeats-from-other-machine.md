# connectors-15: a file with ids was loaded again from another machine

Found by a tester, which is a model, with `load/load_repeats_file_with_ids_from_other_machine.py`.

From another state directory, 100 rows made 100 further events and reverted an edit. The manual said so: a lost checkpoint was "as `--restart`".

The index now records such loads; [load-progress](../load-progress.md) has the design and its costs. At feature level 2 there are no records, so the bug remains there. It also remains for a load without a metadata majority, until that load is recorded. The tests are
`LoadRepeatIT.aFileWithIdsResumesAndStaysLoadedInAnyStateDirectory`, `aRecordWithoutProgressResumesOnlyWithItsCheckpoint` and `RecordLoadsTest`.
