# clients-80: without its state directory, `load` doubled a link's second target

- **Found by** a model tester of the clients. See [its findings](findings/last-fixes-clients.md).
- **Cause.** Since clients-16, all targets of a link derive their ids from the first target's path, which only the checkpoints record.
- **Fix.** For a link without a record, `IdPathLookup` looks up 32 rows under the path of each unrecorded file beside the target, for at most the oldest 1,000.
  It takes the best path if every row has a document under it. If only some have, or that file is a copy, the load stops and the user decides.
- **Test.** `LoadIdentityIT.aSecondLinkTargetKeepsItsIdsWithoutTheStateDirectory`, `aPartlyLoadedLinkTargetNeedsADecisionWithoutTheStateDirectory`
  and `load_doubles_link_target_without_state.py`.
- **Cost.** One request for each candidate, up to three passes, and that stop. Without state, a linked file whose rows are all in another loaded file beside it
  counts as loaded, unless `--uncertain-rows resend` is given.
- **Rejected on paper.** Ids from the link's own path would double a file that is later named without the link. Ids from each row's first target need a record of every NDJSON row.
- **Limit.** Rows still double if the first target is gone, or a target with only new rows is the first to be loaded after the loss; 0.2.0 did not double those.
  A moved file and changed columns double as in 0.2.0.
