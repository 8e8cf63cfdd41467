# The peak at full size

## The question

Sixteen small machines showed [a gain from maintained results](separate-machines.md) at 2,400 edits a second. At full size, each of 48 owners matches
30,000 changes a second against hundreds of thousands of entries, and the hit rate depends on tens of millions of searches. No smaller cluster has those
numbers together. Does maintenance still gain there, so that it can be the default, and what is the sustained rate with caches on and off?

## The run

Commit b8299c60 ran once, with [the documented command](../docs/performance.md#at-full-size), `--rounds 2` and a fault command. There were 48 servers, four queues and eight generators.
A bare TCP connect took 8 to 37 ms at p99 under load.

**The driver failed after the last phase, with 20,000 open files.** It prints nothing before its checks, so all latencies were lost, and no answer or feed was checked. The four topics each
had 21,313,804 events. The rest comes from the nodes' counters, which were sampled every 5 s. The cache setting was changed by hand between phases.

| Phase | Maintenance | Searches/s | Hits | Busy cores of the nodes | Idle cores | Query phases, cores | Maintenance, cores |
|---|---|---|---|---|---|---|---|
| Warm-up, after 15 s | `auto` | 470; 121,000 shed | 0% | 289 | 26 | 187 | 0 |
| After 35 s | `auto` | 7,500; 70,000 shed | 1% | 278 | 38 | 61 | 38 |
| After 75 s | `auto`, stopped | 20,600 | 16% | 253 | 58 | 71 | 0 |
| After 135 s | `always` | 39,000 | 46% | 244 | 67 | 72 | 20 |
| Saturated | `always` | 38,500; 39,900; 44,200 | 53% | 246–249 | 64 | 65 | 24 |
| Half of that | `always` | 18,400 | 54% | 180–228 | 84–115 | 34 | 21–31 |
| Edits only | `always` | | | 107–117 | 205 | | 27 |
| Saturated | Caches off | 31,800; 31,700; 31,800 | | 225–232 | 80 | 85 | |
| Half of that | Caches off | 14,700 | | 149–170 | 133–155 | 42 | |
| Edits only | Caches off | | | 77–81 | 249 | | |
| Two minutes from an empty cache | `auto` | 14,700 | 45% | 146–154 | 137–154 | 28 | 15 |

Subtracting the edits' cores, without maintenance, gives about 4.0 ms a search with the cache and 4.7 ms without. Merges make both uncertain: they were a fifth of one node's profile at the end
of the warm-up. Release 0.3.0 saturated at about 30,000 with its cache, under another driver.

- **Maintenance raises the saturation rate by about a quarter,** far less than its hits suggest. Nearly every search is forwarded to its owner, and the remaining misses are rarer searches, whose query
  phases took 3.4 ms instead of 2.7. At 14,700 searches/s it about pays for itself.
- **`auto` stopped during the cold start.** With few searches and every change, it used up its 5 s of debt. I changed it to `always` after 75 s; by calculation it would have resumed two minutes later. On warm nodes it kept running.
- **Every rate step missed a limit,** down to 1,800 searches/s. Which limit was lost with the report.
- **The first minute of searches was mostly shed,** while query phases loaded resident data.
- **A slow node,** stopped for 20 ms of every 30 for 38 s, led nothing at the end, and no search was shed. Health also called two other nodes slow, for delays of 4 and 5 ms, and the index was green only 75 s after the fault.
- **A zone was cut off** for 35 s. No search was shed, and the index was green within 10 s of its return. Failures at the isolated nodes were not counted.
- **The load took 912 s,** against 520 s for 0.3.0 with the other driver. A sampled node was 38% idle. Write admission is the suspect.

## Decision

`auto` is the default. It gained on 16 machines and at saturation here, and a second independent test found no wrong answer in 55,678 under faults, or in 33,650 comparisons with uncached answers.
That it costs at most 5% on traffic without repeats [is not shown](comparison-after-search-work.md).

A run at this size needs a rehearsal of the driver with as many nodes. Mine had one node. The driver never closed an idle connection, which is the likely cause of its failure;
it now keeps 1,024 for each thread. That is untested at this size.

## The driver for a second run

**A second run has not taken place.** Its questions are which limit each step misses, and whether feeds and answers are right at this size.

The driver now prints each phase as it ends, continues after a failed stage, and reports the feeds before it checks the searches. `--compare-caches` measures both cache settings on one load.
One rehearsal had four local nodes, listed as 48 URLs, with 20,000 listings. Three generators each had the full-size share of 512 searches in flight. It ran both cache settings, a fault command
that made no fault, and a split. Its 16,492 saved edits, 36 searches and 51 live pages matched. The driver had at most 2,821 open files, in samples a second apart.

By calculation, the full-size driver needs about 9,000: 4,224 idle connections, 3,000 edits and 1,250 searches in flight. That leaves out the searchability probe.
No automated test covers that bound, or the continuation after a failed stage.

The answer check still generates the catalog four times. With an epoch of term statistics, two of those passes need only the edited and returned listings.
A trial that skipped the others matched on 50,000 listings, but was neither timed nor merged.
