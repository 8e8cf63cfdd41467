# Faults and bulk jobs on local processes

Commit a70a6bbd ran on 8 AMD EPYC cores of a shared machine, with the driver and the queue. The data is synthetic, and no answer or feed was wrong. Each row is one run.
The rates were fixed, and are not 60% of a measured sustained rate. Quiet phases still include compilation, which favours the ratios.

## Events and tasks

The first four rows are `bench events` with six nodes, 100,000 listings, 300 edits and 300 searches a second, and faults of 20 s; a simulation shared two cores at first. The others had
three nodes, 500 edits and 800 searches a second, and 500,000 listings for the split or 300,000 for the rollover.

| Event | Failures | Search p99, ms: quiet; phase; worst 10 s | Slowest write, ms | Also | Goal |
|---|---|---|---|---|---|
| `slow_node` | 0 | 34; 37; 51 | 122 | Led for 2.7 s; green after 17.5 s | Met narrowly: 1.5 times quiet |
| `zone_isolated` | 0 | 11; 13; 19 | 534 | Green after 0.1 s | Met; five minutes were not run |
| `zone_killed` | 0 | 6.5; 155; 477 | 701 | Green after 6.1 s. Two JVMs started in the worst window. | The same |
| `no_majority` | 5,731, as intended | 9; 687; 809 | 24,019, with retries | Refusals of searches took 8 ms at p99 | Met for searches: 100 ms. Refusals of writes were not timed. |
| Split from 4 to 8 shards | 0 | 10; 29; 47 | 286 | 15 s | **Missed**: 4.5 times quiet, against 2 |
| Rollover | 0 | 8.6; 8.3; 16 | 88 | 19 s | Met narrowly, at this small size |

Nothing new was tried for the split; [its unpaced compaction and cold caches](paced-tasks-on-three-nodes.md#reshard) remain the leads.
A full disk and a slow link have no event of their own in `bench`. Three scripts for each passed; the two open cases of J29 were not run.

## Maintained results probably slow a reprice

`bench reprice`, with phases of 20 s. No request failed.

| Run | Job edits/s | Search p99, ms: quiet; job | Slowest search, ms | Searchable, p99 s | Sink delivery, p99 s |
|---|---|---|---|---|---|
| Defaults, beside a simulation | 979 | 17; 173 | 5,009 | **5.6** | **19.7** |
| Defaults | 940 | 22; 149 | 4,764 | **5.7** | **14.7** |
| `requests.cache.maintenance=off` | 1,690 | 18; 84 | 133 | 1.6 | 1.7 |
| Defaults, with 60,000 listings instead of 200,000 | 1,675 | 16; 78 | | 1.5 | 2.4 |

[An earlier build](write-admission.md) met the goal of 2 s until an edit is searchable. The search p99 misses twice quiet in every row. I first blamed the simulation, which the second run refuted.

Thread dumps of the last row show both threads of the `READ` pool in `ChangeServer`, analysing the text of changed documents for the owners of cached results. Feeds and log reads
share that pool, so they probably wait behind it. The evidence is incomplete: `off` ran once, and on a quieter machine, where the load was a third faster too.

Nothing was changed. The next thing to try is to encode changes on another pool, and to answer a poll as unserved while that pool has a backlog.
