# Comparison after the work on searches and edits

## Problem

The changes to the result cache, the query phase, coordination and the write path were mostly timed one at a time, on shared cores. These runs time them together through HTTP,
on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. The data is synthetic.

## Searches and edits at fixed rates

06231c31 with its defaults and 151ccaa0 with `requests.cache.maintenance=auto` alternated three times. The driver of 151ccaa0 served both, with one new seed for each pair (710901 to 710903).
Five clusters ran side by side, each with its queue and driver on six or seven cores of its own. They shared the disk. No request failed, and no checked answer was wrong.

```sh
options="--server $server --checked-searches 100 --seed $seed"  # and the index setting
experiments/search-cpu.py $options --nodes 2 --shards 4 --cores 6 --memory 14gb --listings 500000 \
  --search-rate 1500 --edit-rate 225 --warmup 70 --duration 12  # and --workload, --no-caches
experiments/edit-cpu.py churn $options --shards 4 --listings 100000 --edit-rate 1875 --bulk-size 1 \
  --search-rate 1 --warmup 75s --duration 12s
```

Each cell has the three runs in order. For `personalised`, "before" is 151ccaa0 with `off`, so that those rows show the setting alone.

| CPU µs, without the JIT compiler | Before | After | Change in each pair |
|---|---|---|---|
| A `marketplace` search | 1,102; 1,180; 1,107 | 1,228; 1,063; 961 | +11%; −10%; −13% |
| The same with `--no-caches` | 1,056; 1,213; 1,149 | 1,205; 1,043; 1,035 | +14%; −14%; −10% |
| A `cjk` search with `--no-caches` | 1,607; 1,594; 1,297 | 1,689; 1,303; 1,229 | +5%; −18%; −5% |
| A `personalised` search | 1,392; 1,425; 1,235 | 1,547; 1,215; 1,209 | +11%; −15%; −2% |
| An edit on three nodes, first phase | 1,741; 1,579; 1,426 | 1,575; 1,429; 1,434 | −10%; −9%; +1% |
| The same, second phase | 1,553; 1,696; 1,604 | 1,497; 1,604; 1,569 | −4%; −5%; −2% |

| | Query phase µs, before | After | Search p99 in ms, before | After |
|---|---|---|---|---|
| `marketplace` | 317; 312; 270 | 257; 201; 189 | 44; 37; 16 | 60; 23; 14 |
| With `--no-caches` | 324; 316; 289 | 300; 229; 240 | 45; 33; 15 | 37; 10; 15 |
| `cjk` | 576; 532; 395 | 544; 405; 410 | 85; 84; 29 | 228; 51; 42 |
| `personalised` | 391; 382; 325 | 453; 325; 335 | 24; 21; 11 | 37; 10; 15 |

**These runs show no gain in total CPU time that exceeds their noise.** The ranges overlap in every row of the first table. Two things are outside the earlier range:
the hit rate of `marketplace` rose from 4.5–5.1% to 26.4–27.1%, and its query phase fell by 19 to 36%. `personalised` had 0.1% and 0.6–0.7% of hits.

- **The limit of 5% for `auto` on `personalised` is neither shown nor refuted.** `auto` can save next to nothing there, so its −15% is noise, and as large as the other rows' changes.
- An edit still takes 1.4 to 1.6 ms at this rate, which misses the goal of 1 ms.
- The host became quieter during the runs, which favours the later build of a pair. In run order, the virtual CPUs waited for it for 83, 27, 9, 3, 5 and 4 s. The third pair is the fairest.
- The guess that two nodes would be warm after 70 s was wrong. Their compilers still took 1.0 to 2.0 cores in the measured phase, so part of the code was not yet optimised.
  The next comparison should warm up at saturation, or for five minutes.
- The script subtracts a phase with edits alone, and so also any maintenance that continues in it. Without that subtraction and the compiler, the `marketplace` nodes
  used 2.36, 2.32 and 2.18 cores before, and 2.62, 2.21 and 2.03 after. The `personalised` ones used 2.69, 2.63 and 2.36 with `off`, and 3.07, 2.37 and 2.41 with `auto`.

## Edits against OpenSearch

OpenSearch 3.5 and 7b0ad69c alternated three times, with a new cluster and seed for each run: 3 nodes, 8 shards × 3 and a million listings. Only Cedarline fed four sinks.
The servers, the queue and the driver shared the 32 cores. CPU time includes the JIT compiler. No request failed or was retried, and no checked answer was wrong.

```sh
peer=$(bin/opensearch-peer start /tmp/opensearch /tmp/peer 3 9400 12g)  # empty for Cedarline
bin/cedarline bench edits --checked-searches 20 --warmup 25s --duration 8s $peer
```

| Saturated | Cedarline | OpenSearch | Ratio in each pair | Goal |
|---|---|---|---|---|
| Single: edits per CPU second | 2,029; 1,929; 1,670 | 415; 466; 500 | 4.9; 4.1; 3.3 | 6: **missed** |
| Bulks of 100: edits per CPU second | 3,478; 3,742; 3,684 | 1,332; 1,475; 1,428 | 2.6; 2.5; 2.6 | 4: **missed** |
| Single: edits/s | 35,157; 39,344; 33,299 | 8,559; 9,601; 10,715 | 4.1; 4.1; 3.1 | |
| Bulks of 100: edits/s | 74,324; 77,611; 69,309 | 28,326; 31,115; 29,725 | 2.6; 2.5; 2.3 | 100,000/s: **missed** |
| Listings/s in the initial load | 59,231; 57,797; 54,013 | 47,348; 49,065; 49,056 | 1.3; 1.2; 1.1 | 2: **missed** |

| p99 in ms, at half of its own saturation rate | Limit | Cedarline | OpenSearch |
|---|---|---|---|
| Single: acknowledged | 25 | 396; 443; 49 | 272; 180; 231 |
| Single: in the sink | 100 | 447; 550; 95 | |
| Single: searchable | 2,000 | 1,062; 1,235; 1,028 | 2,224; 2,226; 2,400 |
| Bulk: acknowledged | 25 | 72; 345; 39 | 149; 171; 147 |
| Bulk: in the sink | 100 | 172; 1,263; 61 | |
| Bulk: searchable | 2,000 | 925; 1,143; 1,011 | 2,337; 2,181; 1,441 |

**These figures are worse than those of [the same command earlier](edit-background.md#before-and-after)**, which had median ratios of 4.8 and 2.7, and 46,252 and 92,470 edits a second. The two builds were not alternated,
so a regression is possible but not shown. OpenSearch's median rates fell by 3% and 10% since then, and Cedarline's by 24% and 20%. The virtual CPUs waited for the host for 15 to 21 s
in each Cedarline run, and for 32 to 41 s in each OpenSearch run.

Three of the six open-loop phases had a p99 of 345 to 443 ms for the acknowledgement, with a median under 20 ms. The earlier runs had at most 55 ms. The cause of these stalls was not looked for.
The next run should alternate the two builds, and log the collector's pauses and the fsync times.
[A later comparison](load-and-edits-against-0.3.0.md) found that the earlier figures precede 0.3.0, and alternated with that release.
