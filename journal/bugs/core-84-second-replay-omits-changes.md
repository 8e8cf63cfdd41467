# core-84: the second of two replays reported changes that it omitted

A model tester found it: it reported 100 deletions, and deleted nothing.

- **Cause.** The first replay gave the documents sequence numbers above the start of the second task.
- **Fix.** Keyed tasks that overlap the backup of one index together get no plan. See [the design](../by-query-backup.md#the-replay-was-too-general).
- **Test.** `ByQueryRestoreTest` and `second_replay_reports_changes_that_it_omits.py`.
- **Cost.** They get a 409, also if their matches are disjoint.
