# core-32: stream of new fields starves nodes

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-aliases.md).

- **Symptom.** Dozens of writes a second each add a field: those on some nodes time out.
- **Cause.** By the code, the compare-and-set of the mappings is not fair among nodes.
  A node that loses maps its batch again, at about 3 ms per document, so a node with a backlog loses to those with small batches.
- **Failed attempt.** After each change, a node delayed its next batch by that change's duration, at most 200 ms. A simulator test with a
  slower node then passed. On real processes on a busy machine, 2 of 6 runs still failed, with 218 and 2 of 990 writes; one run without
  the delay had 166. The tenth percentile of the latency rose from 0.04 s to 0.06–0.35 s. The attempt was discarded.
- **Fix.** From feature level 4, a node sends `AddDynamicFields` with the definition that it extended. If that is no longer current, the metadata
  leader merges the two changes as JSON. A node loses only to a conflict: another type for one of its fields, changed settings, parameters of an
  enclosing object or nested objects, or the limit of fields. It then maps its documents again, as before. [core-23](core-23-new-fields-on-many-shards.md)
  rejected a merge because it would revert a user's change; with the base, only the added fields are copied.
- **Rejected.** Mapping the documents on the metadata leader would run templates and build field types on its event loop.
- **Test.** `DynamicFieldBatchTest.steadyStreamOfNewFieldsStarvesNoNode`, `ConcurrentFieldsTest`, and `writes/stream_of_new_fields_starves_nodes.py`.
- **Cost.** The command holds the mappings twice. After a concurrent change, the metadata leader parses three versions of their JSON.
- **Remainder.** Below level 4, and during a rollover, whose two generations must change together, nodes still compete by compare-and-set.
  `writes/stream_of_new_fields_starves_nodes_at_level_3.py` had 369 failures in 990 writes. At a load average of 85, its control with one shard failed too, with 80 and 177,
  so the script does not separate starvation from the [cost of each new field](J35-mappings-without-budget.md#measurements).
  `writes/stream_of_new_fields_starves_nodes_during_rollover.py` had 171 failures in its one run, 98 of them 429s, and none without the rollover. It does not separate starvation from the rollover's load either.
