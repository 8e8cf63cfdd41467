# clients-8: the load checkpoint disagreed with the index

- **Found by** a model tester of the clients and connectors. Six sequences ended with exit code 0 and missing, old or doubled rows.
- **Cause.** A load counted as finished before its refresh. Checkpoints of one path had no order. Bulks went to a name, but the checkpoint
  belonged to a UUID. The second pass followed a symbolic link again.
- **Fix.** `LoadState` has a sequence number and a flag for the refresh, which is now retried. Bulks go to the resolved index, and each batch
  ends with a check of name and UUID. Both passes read the resolved path.
- **Test.** `LoadIT`: `aLaterLoadFromThePathSupersedesACheckpoint`, `aRestartAfterAFailedRefreshWritesNothingAgain`,
  `failsIfTheIndexIsDeleted`, `doesNotFollowAnAliasThatMoves`, `changedContentBehindASymbolicLinkIsAChangedFile`.
- **Cost.** One request for each batch, and checkpoint format version 2. A rollover stops a load into its alias.
- **Failed attempt.** The test of the deleted index left an index with replicas on one node, so the next test waited for green in vain.
- **Second fix.** One batch still recreated a deleted index, or reached a new one of that name. From feature level 2, each item has the new
  bulk field `index_uuid`, which the coordinator checks. `failsIfTheIndexIsDeleted` now also requires that the index stays absent.
  It costs 52 bytes for each item.
