# Writes are admitted at the rate of indexing

## Problem

A shop repriced its catalog with an official bulk helper, and 132 of 190 searches got 503 while the writer saw no error.
`bench reprice` showed the same on 0.3.0 at its first run: 3,051 failures, and no search succeeded after the first 10 s.

A price update is cheap to log, but the whole document is indexed again, about 1 ms for a text in three languages. The leader stopped
at 16 MiB of unindexed log, which had three faults:

- Bytes are not time. For such documents 16 MiB takes longer than `index.search.max_staleness`.
- Only a serving index counted, so that derived data was never waited for. The limit therefore ended just when the lease did.
- Only the leader counted.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Serve stale views under load | An unmarked stale answer. |
| A smaller byte limit | Still wrong for some mapping, and it ends parallel indexing of cheap documents. |
| Stop while the oldest unindexed entry is older than t | Logging is several times faster than indexing, so several t of work pass before the first stop. |
| Wait for every replica | One slow replica sets the rate. |
| Wait for a majority | A replica that is 20% slower drifts until it is stale, and serves 5 s old results on the way. |
| Leave out replicas below half the median rate | A saturated node's measured rate includes its queue, so membership would oscillate, and each return would stall writes. |
| A window in time for every replica, and otherwise half the median rate | Chosen. |

The minimum rate covers three cases with one rule: a slow replica costs at most half, a large backlog drains while writes continue, and
nothing stops writes entirely. Rates are by elapsed time, so they include flushes and competition for processors. The same window
sets the batch size of indexing, which was a second constant. Work counts source bytes and a 64th of the log's bytes, because deletes and
feed snapshots are large in the log and cheap to index, and would inflate the window before a reload.

Waiting must end in a definite answer. A coordinator gives up an attempt after 3 s, and the outcome is then unknown. So the leader
refuses what has waited 2 s, and the coordinator sends it again until 3 s of the request's timeout remain.

## Measurements

0.3.0 and the new build alternated three times on a fresh 32-core AMD EPYC machine. Four scenarios ran at once, each on 8 cores with its
driver, so they shared memory bandwidth. The data is synthetic, every run reconciled, and phases lasted 15 or 20 s. The new build also has
this release's other changes.

| | 0.3.0 | New |
|---|---|---|
| `reprice`: failures | 931, 965, 924 | 0, 0, 0 |
| Job edits/s acknowledged | 3,773, 4,471, 3,433 | 2,118, 2,226, 1,746 |
| Searchable, p99 s | 40, 46, 39 | 1.40, 1.39, 1.63 |
| Search p99 ms, quiet | 54, 42, 70 | 30, 25, 65 |
| The same beside the job, of those that succeeded | 381, 398, 527 | 336, 348, 287 |
| Single edit p99 ms | 569, 441, 595 | 120, 103, 100 |
| `load`: failures | 1,485, 1,514, 1,472 | 0, 0, 0 |
| Job edits/s acknowledged | 3,527, 4,935, 3,855 | 1,893, 2,021, 1,542 |
| Searchable, p99 s | 51, 60, 57 | 1.38, 1.35, 1.48 |
| Search p99 ms, quiet | 27, 20, 24 | 26, 24, 22 |
| The same beside the job | 515, 464, 527 | 320, 324, 303 |
| `edits`: single edits/s | 6,326, 8,940, 6,301 | 9,780, 10,993, 7,516 |
| `edits`: edits/s in bulks of 100 | 19,240, 20,023, 19,082 | 27,702, 27,041, 23,813 |
| `overload`: slowest edit to become searchable, s | 1.54, 1.43, 1.37 | 1.67, 1.61, 1.64 |
| First load until indexed, listings/s: 200,000 `multilingual` | 1,805, 2,096, 1,890 | 2,051, 2,204, 1,837 |
| 50,000 `multilingual` | 1,446, 1,551, 1,646 | 1,439, 1,442, 1,334 |
| 300,000 `marketplace`, 8 shards | 11,646, 12,846, 12,963 | 9,710, 10,427, 9,255 |
| 500,000 `marketplace`, 4 shards | 12,456, 15,899, 15,163 | 13,664, 13,619, 12,209 |

No job write was retried, and the slowest bulk took 1.9 s. **A short load of cheap documents into cold nodes is 10% to 24% slower.** The cause
was not profiled. The gain in `edits` was not separated from the other changes, so it shows only that there is no large loss.
Only three of the six `overload` runs had failed searches. A single shard on many cores was not measured.

## The search p99 misses its goal

The goal was twice the quiet p99, and the result is 4 to 14 times. These attempts ran at 100,000 listings, one process each, with two or
three rounds. The first quiet p99 was 22 to 35 ms.

| Attempt | Search p50 ms | Search p99 ms | Job edits/s |
|---|---|---|---|
| None | 24–31 | 314–439 | 1,582–1,976 |
| Batches between refreshes at nice 10 | 17–22 | 253–312 | 1,519–2,031 |
| Every step with a full batch at nice 10 ([patch](../experiments/low-priority-indexing.patch)) | 13–18 | 230–272 | 1,558–1,886 |
| The same at nice 19, and all merges too | 12–17 | 183–288 | 1,360–2,064 |
| Nice 10, on one thread a node | 10–12 | 113–154 | 964–1,168 |

None reaches the goal, and none is on: a step at a low priority also yields to other processes, and the lease waits for it. That
would trade slow searches for failed ones on a shared machine; the risk was not measured. The patch did no visible harm at 3,300 searches a second.

The guess that indexing threads cause the tail was only half right. In the quiet phase after a job, with half the cores idle, the p99 was
still 55 to 107 ms. In a short profile, expanding fuzzy terms took 56% of the search threads' samples, half of that in loading
per-segment data for new segments. Preparing that data before a view is published is the next thing to try. The JIT compilers also took
up to 1.7 cores in those minutes.

## What was wrong at first

- A replica reported only the generation that was furthest behind. A rollover's new generation had the initial, higher rate, and the active one
  fell more than 2 s behind. A report now has the lowest position and the lowest rate.
- A load failed under the second attempt above, without a kept error. Reading the code gave a likely cause: after an attempt had timed out, the next
  refusal ended the write as unknown. It is now sent again, and stays uncertain.
- The first comparison showed a load three times slower. The old build's figure ended at a refresh, which does not wait for stale replicas.
  `bench` now also waits for green.

## Tests

`WriteAdmissionTest` gives indexing a cost in virtual time, and `IndexingDelayTest` covers the coordinator. Each of their cases fails
with one of these removed: the window, the document order, the resend, the stall timeout, or the expiry of reports. A split, a restore or
a rebuild beside a saturating job has no test and was not measured.
