# Loads and edits against 0.3.0

## Problem

Two regressions were suspected, and neither had been timed alternately. The [full-size load](peak-at-full-size.md) took 912 s instead of 520, with a node 38% idle.
On one machine, [edits were a fifth to a quarter slower](comparison-after-search-work.md#edits-against-opensearch) than in an earlier run.

That earlier run is not from this release's work. Commit 34580bc5 recorded its 46,252 single and 92,470 bulk edits a second, before the
[fixes of 0.3.0](cost-of-correctness-fixes.md) that cost a third of the bulk rate. The right baseline is therefore 0.3.0.

## Method

0.3.0 (8f3444c5) and 09ed5adc alternated three times on an idle 32-core AMD EPYC virtual machine, with the driver of 09ed5adc, synthetic listings and new seeds.
Four clusters of three nodes ran side by side, each with its queue and driver on 8 cores, and shared the disk. A temporary build read `IndexingReport.WINDOW_MILLIS` and
`IndexingBacklog.BATCHES_PER_WINDOW` from system properties. No request failed, and no checked answer was wrong.

```sh
options="--server $server --cores 24 --memory 18gb --shards 4 --checked-searches 5 --driver-threads 2"
experiments/edit-cpu.py edits $options --listings 700000 --rounds 0 --warmup 1s
experiments/edit-cpu.py edits $options --listings 100000 --warmup 12s --duration 5s
```

The virtual CPUs waited for the host for 86, 5 and 14 s in the runs of 0.3.0, and for 41, 4 and 3 s in the others. That favours the new build, and the second pair is the fairest.

## Edits on 8 cores

| Saturated, without the JIT compiler's CPU time | 0.3.0 | 09ed5adc |
|---|---|---|
| Bulks of 100, edits/s | 12,643; 20,053; 17,641 | 17,613; 23,385; 22,153 |
| CPU µs per edit | 280; 244; 260 | 226; 218; 218 |
| Single edits/s | 1,564; 2,168; 1,471 | 1,851; 2,021; 2,574 |
| CPU µs per edit | 1,705; 1,361; 2,123 | 1,530; 1,252; 1,019 |

Bulks were 17 to 39% faster than in 0.3.0 here, but not on 32 cores. The rows of single edits describe cold nodes only: the compilers still took 3.3 to 4.5 of the 8 cores.

## The load on 8 cores

| Listings/s until all replicas have indexed them | 0.3.0 on the same cores | 09ed5adc | Over the 300 ms window |
|---|---|---|---|
| 700,000 listings; a window of 300 ms in 4 batches (**kept**) | 11,149; 14,778; 13,720 | 11,267; 12,715; 12,822 | |
| 600 ms in 8 batches, so of the same size | 11,212; 14,476; 13,682 | 11,641; 13,075; 12,692 | +3%; +3%; −1% |
| 3 s in 4 batches | 11,383; 14,386; 13,638 | 12,466; 13,919; 13,800 | +11%; +9%; +8% |
| 100,000 listings; 300 ms | 5,960; 7,726; 7,154 | 5,159; 7,290; 6,671 | |

**This load is up to 14% slower than in 0.3.0, and [write admission](write-admission.md) explains most of that.** The guess was that writers wait while cores idle.
Here it was wrong: from 20 to 40 s after the start, the cores of every large load were at most 1% idle. Twice the window gains little, and ten times the window with larger batches
gains a tenth. So the cost is probably in the small indexing batches, which were 4 MiB in 0.3.0. That was not profiled.

## One cluster on 32 cores

The same builds then alternated three times with the whole machine, and without the switches. No request failed, and no checked answer was wrong.

```sh
experiments/edit-cpu.py edits --server $server --cores 32 --memory 64gb --listings 500000 \
  --warmup 18s --duration 5s --checked-searches 5 --jvm-option=-Xlog:safepoint:file=$output/%p.log
```

| | 0.3.0 | 09ed5adc |
|---|---|---|
| Single edits/s, saturated | 35,752; 42,656; 42,598 | 38,311; 41,107; 40,887 |
| CPU µs per edit | 494; 433; 454 | 475; 452; 467 |
| The same at half that rate | 767; 662; 644 | 646; 662; 620 |
| Acknowledgement p99 at half that rate, ms | 39; 21; 18 | 19; 17; 18 |
| Bulk edits/s, saturated | 74,034; 86,648; 88,464 | 83,978; 82,995; 92,132 |
| CPU µs per edit | 279; 228; 190 | 195; 225; 207 |
| The same at half that rate | 317; 347; 289 | 289; 387; 358 |
| Acknowledgement p99 at half that rate, ms | 85; 74; 178 | 57; 39; 46 |
| Load, listings/s | 37,896; 45,821; 52,665 | 51,020; 59,291; 54,717 |
| Longest safepoint, ms | 181; 70; 71 | 38; 51; 46 |
| Time that the virtual CPUs waited for the host, s | 38; 8; 2 | 17; 4; 1 |

**Edits show no regression beyond the noise,** although single edits were 4% slower in both quiet pairs. The load was not slower, and 4% faster in the quietest pair.
The stalls of 345 to 443 ms did not recur: the new build's slowest acknowledgement took 116 ms. These phases were shorter and had half the listings, so a rare stall is not excluded.

## Decision

Nothing changed. A backlog of 3 s cannot keep edits searchable in 2 s, and the gain of 600 ms is within the noise.

**The full-size load is not explained,** because these runs did not reproduce its idle cores. Three nodes that share cores use each other's idle time, and four shards rarely wait for one another.
The untested hypothesis is a convoy. A bulk of 1,000 listings waits for every shard, and a shard falls to half its rate while any of its replicas is 300 ms behind, as during a commit.
With many shards, one nearly always is, and the loader's bulks collect there while the other shards have no work. In 0.3.0 only leaders counted, and each could be 16 MiB behind.

To test it, compare `cedarline_write_indexing_wait_seconds_total` between nodes during a load, and repeat the load with a higher `CatalogLoader.CONCURRENCY_PER_NODE`.
Two changes are worth trying: a commit that does not block the replica's next indexing step, and a larger window for an index whose refresh is off.
