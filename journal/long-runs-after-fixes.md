# Long runs after the fixes

All ran on one machine with 32 cores, beside other tests.

## A sink that is down for 18 million events

At 3691c5f3, three nodes with 12 shards saved 20 versions of 900,000 one-field documents in 357 s, while their queue was down. After its start, the
backlog drained in 26 s. The topic had 18,000,000 events, the acknowledged ids by a digest, and each document's versions in order.

At 0f85214b, an equal test passed with 144 s for the writes and 14 s for the backlog.

`bench backlog`, which uses listings of real size, was abandoned at 2.7 million events: it would have needed about 80 GB of disk.

## 48 nodes

`verify --nodes 48 --max-shards 128 --faults KILL_NODE,KILL_TWO_NODES --memory 30gb --cores 16` first could not reach the split from 64 to 128 shards
([verify-1](bugs/verify-1-max-shards-not-reached.md)).

| Commit | Load | Result |
|---|---|---|
| 0eb59e0d | 360 s | Passed: 544,107 writes, 9 faults, and splits up to 64 shards |
| 3691c5f3 | Ended early | **Failed:** not green 3 minutes after two kills. All 158,684 writes passed their checks. |
| 3691c5f3 | 660 s | Passed: 643,839 writes, 14 faults, and splits up to 64 shards |
| 6bc6d1b3 | 600 s, with 40 GB | Passed: 654,164 writes, 30 faults, and **the split from 64 to 128 shards**, which began 6 s after two kills and took 12 s |

The failed run competed with tests of a higher priority, at a load average of about 130, and its nodes kept losing the metadata leader. Its last
health response named only an index of the alias workload, which had no search view. Overload is the presumed cause; it was not traced.

## All scripts

At 2be4bc6e, `consumer_history_check.py` reported 1,633 "late" snapshot copies, and as many broken chains, for a consumer that had also opted in to
rollovers. In the printed example, the rollover's copy of the same version came first. The manual orders a snapshot's copy only before later edits, so the
checker was too strict.

`history_with_resource_faults.py` failed in its set-up, with a busy data directory. `lagging_full_voter_stops_reads.py` missed its bug in one of two runs.
All three scripts were [corrected](test-changes.md#scripts-that-failed-or-missed-in-the-long-runs).

At 0f85214b, 405 of 500 scripts passed, and 89 failed as expected. The scripts of cluster-12 and core-32 missed their triggers. The other four showed
clients-130, operations-47, and probably the rest of core-35 and the pause of [metadata-1](bugs/metadata-1-delayed-setting.md).
