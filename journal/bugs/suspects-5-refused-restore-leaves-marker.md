# suspects-5, J6: a refused restore left its marker in the sink

Found by a model tester of release 0.4.0.

- **Symptom.** After a rightly refused restore, the next one reported a delivery that had not happened. `skip` then left 10 of 20 events.
- **Cause.** The query of the former cursors took the marker before they were verified.
- **Fix.** The query only reads. The marker is stored once all ranges are accepted, and only if restored events remain. See
  [restore-and-sinks.md](../restore-and-sinks.md).
- **Tests.** `RestoredEventsTest.restoreThatOneShardRefusesLeavesNothingInTheSink`, and `backup/refused_restore_leaves_marker_in_sink.py`.
- **Cost.** One refused range stops all shards until the first batch. Each check has one more query, and a first delivery waits for two more rounds of queries.
