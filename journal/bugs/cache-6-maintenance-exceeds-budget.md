# cache-6: maintenance took eight times its CPU budget, and gets waited

Found by a model tester of the result cache, on real processes.

- **Symptom.** After 40 changes of the mappings, 30 s of edits cost 37 to 47 s of maintenance against a budget of 6 s. Gets took up to 7 s.
- **Cause.** A replica analyses both versions of an edit under every schema of the history, but the owner was charged only for the bytes of the reply,
  and nothing for a poll that timed out. The work had no deadline, and ran on the `READ` pool with gets, feed reads and reads of the log.
- **Fix.** The work has its own pool, `CACHE`. A batch stops 1.5 s after its poll arrived, queued or running, so the backlog is bounded and the reply is in time.
  The replica measures its CPU time, divides it among the nodes that poll the index, and reports each share in the next reply.
  An owner's task costs that plus its own measured time, and at least the former estimate. An exhausted budget drops the results, as does a stream that stalls for 20 s.
- **Tests.** `MaintainedResultsTest.costThatReplicasMeasureEndsAutomaticMaintenance` and `saturatedMaintenanceDropsItsResultsAndDelaysNoGet`. The script
  took 6.3 s of CPU time, and its slowest get 0.16 s, in one run. The debt of 5 s is exceeded by the last batches.
- **Cost.** A pool of a quarter of the processors, at least one thread. The report needs feature level 4; below it, a replica's work is isolated but only estimated.
  `auto` ends maintenance sooner where it was undercharged: large sources, or many changes of the mappings. Its effect on the benchmark's hit rate was not measured.

| Option | Why it was not chosen |
|---|---|
| Charge the timeout for each unanswered poll | A paused replica would empty the caches of all owners. |
| Drop the results when one batch is late | So would one long pause during a batch. |
| Charge a batch to the first node that asks | All nodes of a row share it, and the same one is usually first. |
| Threads of low priority | Hits matter most when searches take all processors. |
| Skip the schemas that agree on the projected fields | It saves work, but bounds nothing. |

A search that waited for a poll still resumes on `READ`. It only renders its response or starts its queries there.
