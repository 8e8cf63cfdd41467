# connectors-13, K2: a decision for one slice applied to all

Found by a model tester of release 0.4.0.

- **Symptom.** After a restore, the advised `skip` for a slice without a cursor made another slice catch up from its verified cursor with 0 of 52 events.
  `replay` likewise answered another slice's question.
- **Cause.** A consumer had one action, and `EventFilter` dropped every restored event under `skip`.
- **Fix.** `skip` moves only the start of a read without a position, and affects a sink only if its marker was in doubt. From level 4, each decision has a cause
  and a range. See [restore-and-sinks.md](../restore-and-sinks.md).
- **Tests.** `RestoredEventsTest`, `RestoreIT.advisedDecisionCoversOnlyTheSliceThatWasRefused`, and `feed/skip_for_one_slice_drops_events_of_another.py`.
- **Cost.** A new field in the cluster state. `skip` no longer discards the events of a consumer that has a cursor, and a pull consumer's lag falls only at its
  commit.
