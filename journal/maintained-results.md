# Results that the log keeps current

## Problem

A cached result ended 1.7 s after its oldest view was confirmed, and so lived 0.7 s on average. At full size 17% of the
searches were hits, and a miss cost about 4 ms over 16 nodes. A simulation of the marketplace traffic gave 70 to 75% hits
for entries that stay valid.

## Where to match changes against queries

| Option | Cost | Protocol |
|---|---|---|
| Revalidate at each read | Repeats the fan-out, 1.4 ms of a miss | None |
| Register each query on one replica of every range, which sends deltas to the owner | Each entry is parsed, compiled and stored on 16 nodes, or 32 with a standby. Each edit is matched once. | Registration races with edits. A crash, move or takeover must restore millions of registrations. |
| **Send the changes to every owner, which matches them against its own entries** | An entry exists once. Each edit reaches every owner: a few microseconds and about 250 bytes for each. | Replicas keep no state. An owner asks any replica for the log between its watermark and that replica's view. |

These costs were computed before building, and only the third option was built. The evaluation of candidates, which
dominates, is equal in the last two. The third pays for the copies: 30,000 edits a second on 48 owners are 1.4 million
deliveries, or about 5 of 384 cores. That term grows with edits times nodes. At 120,000 edits a second it is half a core
on each node, on one thread, so a much larger cluster needs fewer owners than nodes, or the second option.

In return, a lost, repeated or late message, a takeover and a split need no code of their own: a batch applies only if it
starts at the watermark. A poll acquires views, takes a cache grant and checks the fence exactly as a query does, so the
staleness bound, refreshes and fences hold by the existing argument.

## Lucene's monitor

It was read and not used. `WritableQueryIndex` commits an `IndexWriter` and reopens a searcher for each batch of
registrations or deletions, and starts a purge thread of its own, which the simulator cannot run. Its queries are Lucene
queries, so every owner would index every changed document and create a `Weight` for each candidate.
`QueryMatcher` keeps its idea, indexing a query by terms that each match must have, in a hash table.

## Evaluating a change

A `Condition` answers no match, a score, or unknown. Unknown drops the result, so a query that the matcher does not
understand costs a miss. Sort values and score functions come from the comparators and functions of searches, over a
reader of one document's doc values. Only Boolean combination and the term score are written a second time, and
`MatcherComparisonTest` requires them to equal Lucene's bit for bit. Cached Lucene weights were rejected, because each BM25
term holds a table of 1 KiB.

Queries are compiled against a reader that throws when it is asked for terms or points. An empty reader would have
turned a phrase prefix into a query that matches nothing, and its result would never have changed.

Dropping a result at each relevant change, without updating it, is simpler. It was kept only for later pages, highlights
and aggregations: in a run with 4 nodes, 300,000 listings and 500 edits a second, changes updated a result 213,000 times
and dropped one 12,000 times. A miss asks for no spare hits, so it costs what it did before.

Aggregations get no deltas. Nodes truncate their buckets, so a sum of deltas would not be what a search returns.

## Admission

| Rule | Outcome |
|---|---|
| 3% of every miss, and a debt of at most 0.5 s | Traffic that never repeats still paid. By calculation, a full-size node would have reached the debt in about 4 s, before its hits could repay it. |
| **10% of each repeated miss, half of each saving, and a debt of at most 5 s** | Traffic without repeats starts no stream. |

While a stream runs, every eligible miss is maintained at once, and Caffeine's frequency filter chooses what stays. The
costs are counted with constants, which are estimates from a profile of the run above. There the thread `result-cache`
took 25 of 1,181 microseconds per search: half for changes, and most of the rest for compiling new entries. That cache was
full at 64,000 entries and 34% hits, so its share of the heap rose from 1/32 to 1/16.

## What was wrong at first

- The key held the whole index definition. A reshard changes a setting, so each split emptied the cache.
- The norm of a field with `index_options: docs` is its number of distinct terms. An independent test found the wrong
  scores; the random mappings of the comparison lack that option.
- A range had no checksum until its first change. When the old disk of a sole replica was accepted within 20 s, another
  node kept the lost documents and skipped new ones. Now every poll compares the checksum of the entry at the watermark,
  and results are dropped when a sole replica is unreachable. The independent test found this too.

## Planted bugs

| Bug | Caught by |
|---|---|
| A poll takes no grant; a lease ignores revocations; a lease of 5 s; a refused poll renews the lease | The simulator, in the first two seeds with repeated searches |
| Expiry is not streamed; a deleted hit stays; a short page is served | The simulator, in the first such seed |
| Changes that the search has seen apply again | The simulator, in the third |
| No replay for a search behind the stream | The simulator, in the eleventh; `MaintainedResultsTest` |
| A late batch applies off the watermark | Not by 100 seeds, because the checksum of the log entry then drops the results. `MaintainedResultsTest` sees the misses. |
| A child of a split skips entries; the boundary stays when a hit is displaced | `MaintainedResultsTest` |
| A batch that lacks a new field applies | Not caught. Reading the field throws, which drops the index's results. |

## Why it was off by default

[Later runs](peak-at-full-size.md) made it the default again. It was the default briefly. Then e0d58160 (`auto`) alternated three times with d2fdf0b1, on an idle machine: `bench peak`, four nodes, one copy, a million
`marketplace` listings, 1,000 edits/s, 25 s of warm-up and phases of 7 s. No answer was wrong.

| | d2fdf0b1 | e0d58160 |
|---|---|---|
| Hits | 15–16% | 30–34% |
| CPU per search, µs | 1,055; 1,038; 925 | 1,448; 1,067; 1,779 |
| Searches/s with 64 clients | 15,144; 15,124; 16,937 | 10,664; 12,852; 8,554 |
| CPU per edit, µs | 2,064; 2,322; 1,963 | 2,488; 2,151; 2,577 |

The builds also differ in statistics epochs, replica selection and scheduling, so the cause of the loss is unknown. Each needs timing alone.

## The question for separate machines

Sixteen JVMs saturate 32 cores before their compilers finish, and the hit rate needs millions of searches. So one machine cannot say
whether maintenance gains at a fan-out of 16, or whether the other changes since d2fdf0b1 cost CPU on warm nodes. The smallest cluster that
can has 16 nodes with one copy of each shard.

## The independent test

An independent test checked 72,556 answers of four nodes against its own model, under kills, pauses, partitions and lost
disks, beside splits, rollovers and a repair. About 36,000 were maintained hits, and none was wrong. About 38,000 random
comparisons with uncached answers found only the wrong norm. Its indices were small, and it had no eviction or upgrade.

## Measurements

**No gain in CPU time has been shown yet, and neither has the limit of 5% on traffic that hardly repeats.** The data is
synthetic, the script is `experiments/search-cpu.py`, and every run that finished had no wrong answer.

| Run | `off` | `auto` |
|---|---|---|
| `marketplace`, 16 nodes on 20 cores, C1 only, 2,500 searches/s offered, 30 s of warm-up, three runs each in turn | Timeout; 7,643 µs with 2.9% hits and 1,870 failures; 6,014 µs with 5.3% | 6,422 µs with 11.7% hits and one failure; two timeouts |
| `personalised`, 16 nodes on 12 cores, at the same time | Timeout; 13,341 µs; the load failed | The load failed; two timeouts |
| `personalised`, 4 nodes, C1 only, side by side on a shared machine | 3,928 µs; then 2,807 failures | 3,940 µs; then no result. The machine's load was above 100 for the second pair. |
| `marketplace`, 4 nodes, on a shared machine | Not run | 24% hits after 45,000 searches; in another run 34% after 430,000, with a full cache |

Two clusters at once saturated the machine, which was a mistake. The runs that exceeded 130 s left no output, so their
cause is not known. The hit rate follows the number of searches served: the simulation needs 2 million for 46% and 60
million for 70%. A comparison therefore needs several minutes at full size, and cannot be had from 75,000 searches.

## Later work

[The next entry](cost-of-maintained-results.md) has warm measurements, a faster matcher, and results that outlast epochs and new fields.
