# Tests that are expected to fail

Release 0.2.0 had about 140 [known bugs](findings). Each open one needs a test that shows it without failing CI.

| Option | Result |
|---|---|
| Rewrite the testers' scripts as Java tests | Not tried: about 10,000 lines, and a fix brings its own Java test. |
| Run every script in CI | Rejected. They take 20 minutes or more on 32 cores, and many depend on a race. |
| Accept any failure of a listed script | Rejected: a broken set-up would look like the bug. |
| One list with a pattern for each violation; CI runs the quick, deterministic lines | Chosen. A `manual` line can go stale until someone runs `bin/reproduce`. |

The tables describe each bug when its test was written. Many have been fixed since.

## Bugs that had no script

| Id | Result |
|---|---|
| J6, J10, J11, J20, J21, J27, J29, J38, J40 | A new script shows the first case that the findings name. |
| J9, J13, J19, J22, J39 | A script shows only `trust-disk`; the fence override; `rescore`; `YYYY` and `_shards.total`; the log line. |
| J8, J12, J17, J18 | Shown in the simulator only: `MembershipChangeLossTest` (the second of the three cases), `WrongValueTest`, `StaleCoordinatorRefreshTest`, `HealthTest` (several indices). |
| J35 | A script shows only the mappings: 78 indices with 900 KB of `_meta` each exhaust a heap of 332 MiB. |
| J32 | The eased draft with a stall of 800 ms every 2 s now passes with varied queries, and is an ordinary test. With one repeated query, 93 of 7,500 searches are shed. The case of expensive searches has no test. |
| J15 | [Shown](bugs/J15-expansions-differ.md) beside a real OpenSearch. |
| J24 | No test. core-8 was its only known trigger, and is fixed. |
| J25 | No test. No node exited in 20 alias switches with pauses of up to 6 s (`alias_switches_with_pauses.py`). A [SIGHUP](untried-leads.md) was not tried. |
| J34 | A script shows only the closed connections, with 3,539 clients that each sent one search. |
| J31, J33, J36 | No test. One run had three nodes, 50,000 documents, eight search clients and two writers, each below 50 requests a second. No request failed or took over 0.6 s during a rollover and a failover, or once all ports were open after a full restart. Saturation needs a machine of its own. |

## Remainders of fixed bugs

| Id | Result |
|---|---|
| core-1, core-10, feed-10, clients-2, operations-19, operations-25, J37 | The first script showed each. |
| writes-2 | Eight concurrent retries on a node of 2 GB passed. One retry of 6,000 items over 64 shards exhausts a node of 1 GB. |
| limits-2 | Four documents of 3.5 million underscores passed with the default analyzer, and `max_token_length` 16,384 got a refusal. With 4,096, searches got 503 for 30 s. |
| clients-8, identity-4, limits-13 | The first script showed each. |
| J6, J7, J9, J39, clients-21, clients-42, leads-3, operations-31 | The first script showed one remaining case of each. That of J7 deletes records in place of their expiry. |
| metadata-2 | Concurrent changes of mappings, settings and aliases passed. Of 24 pauses and resumptions of one consumer, 12 got 503. |
| feed-18 | Events of 100 KB were not delayed, and events of 3 MB were. |
| clients-3, clients-31, clients-56, core-25, history-6, leads-6, leads-7, operations-5, operations-23, operations-29, operations-33, J13, J16, J18, J29 | The first script showed a remaining case of each. |
| history-5 | The first script waited for green health on one node with replicas. |
| operations-18 | Shown in the simulator, by `WrongValueTest`. |
| J22 | At Lord Howe's clock changes, empty and filled buckets have the same starts (`empty_bucket_moves_at_clock_change.py` passes). The difference from OpenSearch was [another one](bugs/J22-small-differences.md). |
| clients-6, clients-43, clients-90, clients-96, history-4, identity-5, limits-5, operations-27 | The first script showed a remaining case of each. |
| clients-1, clients-4 | The first script showed each, the second on Kafka 2.4.1. |
| J7 on brokers before 3.0 | Two drafts passed: one lost the first page's cursor, and both let the relay run on after the loss. A kill at its next cursor record repeats ten events. A proxy drops the marker; that Kafka 2.4.1 drops one by itself was not shown. |
| metadata-12 | At level 2 the first script passed, because every node reports the tunnel. Level 1 shows the bug. |
| J12 | Shown in the simulator, by `WrongValueTest`: an update with a missing search index, and with one that was rebuilt from the wrong store. |
| J29 | The third start on a disk that is filled before each exits. A replica that failed an fsync no longer waits for a restart: with `OPERATION=SYNC FILE=MANIFEST`, `flush_error_stops_shard.py` passes. See [identity-7](bugs/identity-7-store-keeps-io-error.md). |
| J33 | In the first run, 39% of the searches got 429 in the 30 s after a restart, and under 1% before it. |

## Scripts that did not show their bug

In one full run on bdf5a427, these `manual` scripts passed although nothing fixed their bugs, which stayed listed.

| Id | Probable reason |
|---|---|
| feed-11 | It needs busy cores. |
| limits-8 | The fix of limits-2 made its triggers linear. The check still has no time limit, which the script of leads-5 shows. |
| core-2 | The log still grew to 608 MiB, but the usable space ended 3 MiB above the threshold. |
| clients-15, clients-19 (the loader), J23 | Not traced. |

In a run on 7911b7d7, feed-18's `silent_sink_stalls_large_events.py` passed too, because of [a race](bugs/feed-18-hung-sinks-hold-request-budget.md).

`trusted_copy_and_original_both_run.py` passed twice, although the original disk had acknowledged a write. Probably that write was lost in place of
the copy's; the script did not check it. It now does, and its next run lost the copy's 20 writes.
