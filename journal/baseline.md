# The baseline

Later speed work is measured against the tag `baseline`, commit 57f9f0a. The runs used commit
1736546; the two differ only by a ShellCheck fix in `bin/opensearch-peer`.

Hardware: a fresh virtual machine for each scenario with 32 AMD EPYC cores, 125 GiB and one virtual
disk, running nothing else. Servers, queue and driver shared the cores, unpinned. Temurin 25;
OpenSearch 3.5.0 from conda-forge, configured by `bin/opensearch-peer`. The runs are listed in the
order in which they ran. The data is synthetic. No run had a wrong answer, and none was discarded.

## Edits

```sh
bin/cedarline bench edits --warmup 25s --duration 10s
bin/cedarline bench edits --warmup 25s --duration 10s $(bin/opensearch-peer start PREFIX DIR 3 PORT 12g)
```

Latencies are p50/p99 in ms, in the open loop at half of the run's own saturation rate.

| Engine | Seed | Requests | Edits/s | CPU µs | Busy cores | Acknowledged | In the sink | Searchable |
|---|---|---|---|---|---|---|---|---|
| OpenSearch | 1140435988 | single | 9,587 | 2,111 | 20.2 | 31.9/196 | | 876/2,171 |
| | | bulk | 28,019 | 686 | 19.2 | 25.3/156 | | 737/2,159 |
| Cedarline | 492371335 | single | 25,790 | 869 | 22.4 | 3.7/25.1 | 14.1/56.4 | 370/995 |
| | | bulk | 74,092 | 295 | 21.8 | 10.8/33.4 | 18.8/40.1 | 433/979 |
| OpenSearch | 203299901 | single | 10,360 | 2,141 | 22.2 | 13.3/198 | | 1,114/2,370 |
| | | bulk | 34,273 | 648 | 22.2 | 18.7/130 | | 698/2,080 |
| Cedarline | 529178646 | single | 26,624 | 853 | 22.7 | 3.3/19.8 | 13.4/37.9 | 363/907 |
| | | bulk | 75,937 | 288 | 21.9 | 11.3/37.9 | 19.1/47.2 | 402/997 |
| OpenSearch | 838689035 | single | 9,611 | 2,027 | 19.5 | 8.9/146 | | 1,207/2,497 |
| | | bulk | 34,413 | 604 | 20.8 | 18.1/121 | | 653/1,707 |
| Cedarline | 692693020 | single | 25,893 | 872 | 22.6 | 3.5/35.1 | 13.6/66.0 | 408/1,038 |
| | | bulk | 69,451 | 323 | 22.4 | 11.6/37.5 | 19.5/51.9 | 371/901 |

Each Cedarline run reconciled about 3.4 million saved edits with four feeds. In saturation the queue
used 1.3 to 1.7 cores and the driver 1.8 to 2.2, neither of which is in the CPU column. In the first
OpenSearch run the machine's cores waited 212 s for the host, against 4 to 26 s in the others, so its
bulk figure is probably too low; the medians do not depend on it.

## Slice, at 16 million listings

```sh
bin/cedarline bench slice --listings 16000000 --warmup 25s --duration 15s
bin/cedarline bench slice --listings 16000000 --warmup 25s --duration 15s \
  $(bin/opensearch-peer start PREFIX DIR 1 PORT 16g) --index-setting sort.field=created_at \
  --index-setting sort.order=desc --index-setting queries.cache.enabled=false
```

| Engine | Seed | Load s | Searches/s | CPU µs per search | CPU µs per edit | Open loop: relevance | browse | faceted | acknowledged | Failures |
|---|---|---|---|---|---|---|---|---|---|---|
| OpenSearch | 363671536 | 92 | 4,762 | 5,049 | 935 | 3.8/252 | 3.6/114 | 5.8/200 | 10.2/198 | 648 |
| Cedarline | 1765135277 | 160 | 6,794 | 3,961 | 1,185 | 4.4/18.7 | 11.1/38.1 | 6.7/223 | 12.4/24.0 | 0 |
| OpenSearch | 1586039922 | 88 | 4,690 | 5,174 | 814 | 4.5/466 | 4.3/254 | 7.7/486 | 11.6/313 | 1,208 |
| Cedarline | 938886282 | 163 | 6,139 | 4,152 | 1,169 | 4.7/19.0 | 11.7/43.3 | 6.9/79.6 | 12.3/24.0 | 0 |
| OpenSearch | 833701481 | 82 | 4,957 | 4,686 | 1,442 | 4.2/134 | 4.0/139 | 6.9/180 | 11.4/162 | 25 |
| Cedarline | 160456791 | 166 | 7,078 | 3,864 | 1,010 | 4.4/19.5 | 10.6/33.7 | 7.0/139 | 12.6/29.1 | 0 |

The size was a wrong guess. A trial on a busy machine loaded 43,000 listings/s, from which six loads
of 25 million seemed too long for the time available. The idle machine loaded 98,000/s.

OpenSearch answered some searches of the open loop with 429, so its runs exited with 3. Its saturated
phases, from which the CPU figures come, had no failures. Presumably a pause lets the open loop's
requests, four shard tasks each, overflow its search queue; that was not examined.

## Slice, at 25 million listings

One run each, with the same commands without `--listings`, and the same columns. During OpenSearch's
run the machine's cores waited 232 s for the host, against 3 s during Cedarline's.

| Engine | Seed | Load s | Searches/s | CPU µs per search | CPU µs per edit | Open loop: relevance | browse | faceted | acknowledged | Failures |
|---|---|---|---|---|---|---|---|---|---|---|
| OpenSearch | 34735848 | 150 | 2,822 | 7,802 | 880 | 7.0/532 | 6.2/439 | 12.2/578 | 13.9/352 | 552 |
| Cedarline | 1328741290 | 277 | 4,979 | 5,732 | 467 | 5.4/24.4 | 13.4/49.4 | 8.7/118 | 14.5/34.0 | 0 |

Cedarline's edit cost is less than half that at 16 million, so a phase of 15 s does not measure it
reliably; presumably it depends on which merges fall into the phase. The difference moves the cost of a
search by about 5%.

## What the figures say

- Search is 1.27 times as efficient as OpenSearch, where the goal is 10.
- `browse` takes 11 ms at the median, against OpenSearch's 4 ms with an index sorted by date.
- Even `seller`, which matches few documents, takes 3.4 to 4.1 ms at the median. That latency suggests a
  large fixed cost for each search; CPU time was not measured by kind.
- An edit costs 295 µs on three copies in saturated bulks, but 1,169 µs on one copy of a large index at
  1,875/s. The second includes refreshes and merges that do not shrink with the rate, and possibly work
  left over from the load. It was not profiled.
- Saturated edits leave about 6 of the 32 cores idle.
- Loading takes nearly twice as long as in OpenSearch. A shard indexes on one thread, and there are four.
- Phases of 10 and 15 s are short. They may miss large merges and compactions.
