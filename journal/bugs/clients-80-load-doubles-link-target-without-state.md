# clients-80: without its state directory, `load` doubled a link's second target

- **Found by** a model tester of the clients. See [its findings](../findings/last-fixes-clients.md).
- **Cause.** Since clients-16, all targets of a link derive their ids from the first target's path, which only the checkpoints record.
- **Fix.** For a link without a record, `IdPathLookup` looks up 32 rows under the path of each unrecorded file beside the target, for at most the oldest 1,000.
  If a row has a document under one, the load stops and the user decides.
- **Test.** `LoadIdentityIT.aSecondLinkTargetKeepsItsIdsWithoutTheStateDirectory`, `aPartlyLoadedLinkTargetNeedsADecisionWithoutTheStateDirectory`
  and `load_doubles_link_target_without_state.py`.
- **Cost.** One request for each candidate, up to two passes, and that stop.
- **Failed attempt.** Taking the path without asking, if every row had a document under it, caused [clients-109](clients-109-linked-file-skipped.md).
- **Rejected on paper.** Ids from the link's own path would double a file that is later named without the link. Ids from each row's first target need a record of every NDJSON row.
- **Limit.** Rows still double if the first target is gone, or a target with only new rows is the first to be loaded after the loss; 0.2.0 did not double those.
  A moved file and changed columns double as in 0.2.0.

**Outcome:** ended by [ids from content](../load-content-ids.md). The index has the record of the second target's content, so nothing is sent.
