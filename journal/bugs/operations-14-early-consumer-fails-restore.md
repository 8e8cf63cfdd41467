# operations-14: a repeated `PUT /_feed` makes `restore` fail

Found by a model tester of operations.

## Symptom

`restore` exited with a 409, at every run.

## Cause

A consumer could be logged between the creation of the index and `BeginImport`, which refuses a shard with consumers.

## Fix

`BackupService.checkNewConsumer` answers 409 until every shard imports. It refuses a snapshot or a start time until the index opens, because
a snapshot would miss later pages. `restore` keeps and pauses a consumer that its application has created meanwhile.

## Test

`RestoreTest.consumerIsRefusedBeforeTheImportBeginsAndASnapshotUntilItEnds`.

## Cost

One request to each shard, only during a restore.

## Rejected options and remaining cases

- Refusing every consumer would break the released `restore` command, which creates them with the same request.
- Moving the consumers in `BeginImport` would change the meaning of a released log entry.
