# K22: a task's conflicts differed from OpenSearch's (partly fixed)

A model reviewer found it among the admitted limits.

- **Cause.** A task has no snapshot, so it missed matches that stopped matching, and counted documents that began to match.
- **Fix.** A complete scan derives its conflicts from the total. A document that began to match can [still abort a task](../by-query-pins.md#what-remains).
- **Test.** `ByQueryBoundsTest.documentThatBeginsToMatchIsNoConflict`, and the known issue beside it.
- **Cost.** As for reports-3.
