# The comparison after the speed work

Three benchmarks, each on a fresh, otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB, which servers, queue
and driver shared. The data is synthetic. The newer commit's driver drove every server, `baseline` (57f9f0a) included, with
`--url` and `--pid`; [performance.md](../docs/performance.md) has the commands. Runs are listed in their order. None had a
failed request or a wrong answer, and none was discarded.

## A first look at the new executor on 32 cores

Commit 8a0e021, `slice` at 25 million listings, seed 24014690, one run each straight after a load of 264 s.

| Caches | Searches/s | Busy cores | CPU µs | Query phase µs | Open-loop p99 ms: searches | acknowledged | Pauses in saturation |
|---|---|---|---|---|---|---|---|
| On | 24,381 | 21.8 | 873 | 354 | 125–173 | 103 | 22, 618 ms in 12 s |
| Off | 27,710 | 23.2 | 750 | 369 | 71–84 | 92 | 15, 357 ms in 9 s |

- The median pause was 33 ms, above the limit for an acknowledgement. See [garbage-collection.md](garbage-collection.md).
- A lock profile of 2 s had 31 and 41 thread-seconds of waiting, mostly on the monitors of `SearchQueue` and `SearchPeer`.
  See [search-locks.md](search-locks.md).
- The node had 29 GiB resident with a live heap of 3.4 GiB. See [native-memory.md](native-memory.md).
- In the first CPU profile, the query phase was 24% of the samples, fetching 19%, merges 17% and the HTTP threads 22%.

## Edits

Commit 37940bc. Each cell has single requests, then bulks. Latencies are p99 in ms at half of saturation.

| Server | Seed | Load s | Edits/s | CPU µs | Acknowledged | In the sink | Searchable |
|---|---|---|---|---|---|---|---|
| OpenSearch | 1857561794 | 21.1 | 7,810; 30,273 | 2,656; 723 | 176; 162 | | 2,517; 2,103 |
| `baseline` | 1925951318 | 18.5 | 27,076; 66,671 | 839; 335 | 64.0; 40.5 | 66.3; 50.1 | 981; 970 |
| Cedarline | 497274010 | 17.3 | 35,549; 88,499 | 606; 253 | 18.7; 29.5 | 32.6; 37.5 | 1,461; 1,267 |
| OpenSearch | 173091427 | 20.9 | 8,708; 29,698 | 2,358; 741 | 182; 165 | | 2,343; 2,249 |
| `baseline` | 336911226 | 18.5 | 27,278; 61,423 | 793; 367 | 132; 30.9 | 131; 41.8 | 1,066; 980 |
| Cedarline | 390850629 | 17.3 | 30,985; 85,551 | 661; 253 | 29.8; 30.8 | 51.0; 41.9 | 1,507; 1,210 |
| OpenSearch | 1761395377 | 19.6 | 10,175; 28,348 | 2,177; 739 | 153; 157 | | 2,478; 2,070 |
| `baseline` | 1030279778 | 21.2 | 26,916; 66,637 | 814; 338 | 37.3; 32.1 | 61.5; 42.8 | 911; 1,004 |
| Cedarline | 204808098 | 17.7 | 34,062; 75,530 | 628; 290 | 27.7; 34.3 | 51.2; 45.1 | 978; 978 |

The machine's cores waited 56, 63 and 16 s for the host during the pairs of OpenSearch and `baseline`, and 3, 20 and 12 s during
Cedarline's runs. OpenSearch was also slower than [in the baseline runs](baseline.md) (2,111 and 648 µs); against those, the
ratios would be 3.4 and 2.6. Cedarline's own gain over `baseline` is 1.3 times in both. Every server left about 10 cores to the
driver, the queue or idleness in saturation.

## Slice

Commit 7966334, 25 million listings. Three loads in sequence did not fit the time, so they ran at once, and took 457 s (seed
1612509698), 521 s (`baseline`, 307334990) and 280 s (OpenSearch, 1911116756). Each server waited until it was idle, and was
restarted for each round. The machine's cores waited 5 to 20 s for the host in each half of a round.

| Server | Start s | Searches/s | CPU µs | With edits | Query phase | CPU µs per edit | Open loop, searches/s | Resident MiB |
|---|---|---|---|---|---|---|---|---|
| OpenSearch | 15.5 | 3,247 | 7,473 | 7,847 | | 660 | 1,608 | 17,223 |
| `baseline` | 5.0 | 4,219 | 6,025 | 6,408 | | 1,006 | 2,101 | 10,455 |
| Cedarline | 4.6 | 37,388 | 575 | 591 | 226 | 305 | 18,675 | 19,512 |
| Caches off | | 34,200 | 602 | 645 | 286 | 692 | 17,119 | 25,932 |
| OpenSearch | 12.0 | 3,504 | 6,740 | 7,293 | | 1,000 | 1,733 | 17,139 |
| `baseline` | 4.8 | 4,084 | 6,879 | 7,077 | | 401 | 2,030 | 10,117 |
| Cedarline | 5.8 | 34,567 | 598 | 639 | 245 | 734 | 17,257 | 18,785 |
| Caches off | | 35,986 | 600 | 611 | 263 | 194 | 17,932 | 25,716 |
| OpenSearch | 14.8 | 3,282 | 6,857 | 7,776 | | 1,440 | 1,630 | 17,173 |
| `baseline` | 4.9 | 5,101 | 5,480 | 5,605 | | 375 | 2,550 | 10,451 |
| Cedarline | 5.0 | 36,077 | 582 | 603 | 235 | 379 | 18,041 | 18,890 |
| Caches off | | 37,167 | 571 | 583 | 256 | 233 | 18,577 | 22,969 |

| Open-loop p99, ms | acknowledged | in the sink | searchable | relevance | filtered | newest | browse | cheapest | seller | nearby | faceted |
|---|---|---|---|---|---|---|---|---|---|---|---|
| OpenSearch | 234 |  | 2,527 | 115 | 114 | 108 | 111 | 108 | 109 | 134 | 241 |
| `baseline` | 27.3 | 46 | 1,056 | 25.1 | 39.2 | 30 | 58.8 | 22.5 | 16.9 | 35 | 162 |
| Cedarline | 148 | 153 | 1,712 | 89 | 89 | 85.8 | 78.6 | 91.4 | 89.3 | 88.6 | 86.7 |
| Caches off | 17.7 | 26.6 | 1,028 | 14.4 | 15.4 | 14.6 | 13.2 | 15 | 14.2 | 17 | 20.5 |
| OpenSearch | 176 |  | 2,085 | 99.9 | 102 | 98.1 | 98.5 | 109 | 104 | 117 | 124 |
| `baseline` | 27.2 | 42.3 | 1,059 | 25.7 | 40.4 | 40 | 57.7 | 27.5 | 14.4 | 34.3 | 163 |
| Cedarline | 235 | 245 | 1,545 | 101 | 97.4 | 105 | 111 | 98.2 | 100 | 109 | 112 |
| Caches off | 139 | 138 | 1,050 | 29.8 | 24.4 | 44 | 29.7 | 37.9 | 31.2 | 43.7 | 33.7 |
| OpenSearch | 176 |  | 1,997 | 109 | 98.4 | 107 | 91.1 | 110 | 79.9 | 84.4 | 188 |
| `baseline` | 30 | 47.5 | 1,071 | 23.2 | 33.7 | 29.8 | 54.8 | 22 | 13.7 | 26.6 | 218 |
| Cedarline | 26.4 | 36.7 | 1,588 | 56.5 | 55.1 | 54.4 | 55.7 | 62.3 | 61 | 50.3 | 76.7 |
| Caches off | 83.3 | 40.9 | 1,055 | 24.6 | 26 | 30.8 | 26.4 | 25.7 | 22.4 | 35.8 | 39.7 |

| CPU µs per search | relevance | filtered | newest | browse | cheapest | seller | nearby | faceted |
|---|---|---|---|---|---|---|---|---|
| OpenSearch | 6,084 | 9,387 | 5,726 | 3,980 | 7,885 | 3,978 | 12,613 | 21,530 |
| Cedarline, caches off | 502 | 585 | 425 | 297 | 483 | 634 | 974 | 1,741 |
| Its query phase | 235 | 291 | 164 | 117 | 197 | 138 | 652 | 1,258 |
| OpenSearch | 5,913 | 7,899 | 5,013 | 4,166 | 7,245 | 3,465 | 10,329 | 19,945 |
| Cedarline, caches off | 546 | 611 | 469 | 327 | 528 | 650 | 1,033 | 1,903 |
| Its query phase | 237 | 283 | 170 | 117 | 203 | 134 | 682 | 1,387 |
| OpenSearch | 6,504 | 8,936 | 4,514 | 4,077 | 7,910 | 4,061 | 11,384 | 25,077 |
| Cedarline, caches off | 669 | 697 | 534 | 367 | 569 | 685 | 1,164 | 1,997 |
| Its query phase | 274 | 329 | 199 | 130 | 224 | 146 | 790 | 1,479 |

In each round Cedarline's collector paused 243 to 266 times, 3.2 to 3.6 s in all, for 13 to 14 ms at the median and 31 ms at most.
Resident search data was 3.6 GB, and no query fell back to the slower path.

## What the figures say

- **Long pauses do not explain the open-loop tail.** That was the first guess. With no pause above 31 ms, the first open loop of each
  process still has a p99 of 50 to 112 ms for every kind at once, where the saturated phase before it has 4 to 20 ms. The second
  has 13 to 44 ms. The caches and the order are confounded: the second run is always the one without caches.
- Acknowledgements have a p99 of 83 ms or more in four of the six open loops. `baseline` has 27 to 30 ms, at a ninth of the
  search rate. Cedarline was not run at that rate.
- The result cache answers 22% of searches, but the cost differs by only 3%, within the range. The same confounding applies.
- Cedarline saturates with 22 busy cores and 3 in the driver. This commit still has the contended locks, and the closed loop has
  only 64 searches in flight.
- The query phase is 40% of a search's CPU time; the rest is outside the executor.
- The cost of an edit in a phase of 8 s varies by up to 3.6 times, so the figures that include the edits are the safer ones. Their ratio is 12.9.
- Resident memory grows from 18 to 25 GiB in the second run of a process; how far it would go was not measured.

Not run: the final commit, a split to 8 shards, `backlog`, `failover` and `peak` on this machine.
