# clients-30: a write index cannot be restored after its former index with a consumer

Found by a model tester of the loader, the relay and restores, at d76fd6aa.

- Promise: O6; docs/backup.md, restoring with `--index`.
- Trigger: the order of retries-2, and the old index has a consumer that was created for the alias.
- Observed: `the restore of listings-2 exits with 1, also with --no-consumers; a write to the alias gets 400`. The 409 advises deleting the consumer, or `leave_consumers`, which restore has no option for.
- Cause: `RestoreCommand.restoreIndices` lists only this run's consumers in `leave_consumers`.
- Release: has the refusal; there the write gets 201. Script: `restore_by_index_refuses_write_index.py`.
- Fix: `AliasRestore` also lists the consumers of the alias's current members, and prints those that were created for the alias. It does so only
  for an alias that has not changed since the backup. It costs one more request.
- Test: `RestoreIT.writeIndexIsRestoredAfterAFormerIndexWithAConsumerOfTheAlias`.
