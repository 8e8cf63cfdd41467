# core-32: stream of new fields starves nodes

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-aliases.md).

- **Symptom.** Dozens of writes a second each add a field: those on some nodes time out.
- **Cause.** By the code, the compare-and-set of the mappings is not fair among nodes.
  A node that loses maps its batch again, at about 3 ms per document, so a node with a backlog loses to those with small batches.
- **Failed attempt.** After each change, a node delayed its next batch by that change's duration, at most 200 ms. A simulator test with a
  slower node then passed. On real processes on a busy machine, 2 of 6 runs still failed, with 218 and 2 of 990 writes; one run without
  the delay had 166. The tenth percentile of the latency rose from 0.04 s to 0.06–0.35 s. The attempt was discarded.
- **Fix.** None. Nodes would have to take turns, or the metadata leader would have to map the documents; both need new messages.
- **Test.** `writes/stream_of_new_fields_starves_nodes.py` is expected to fail.
