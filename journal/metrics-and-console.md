# Metrics and the console

## Problem

An operator needs lag, retained history, quorum and staleness, most of all while the cluster is broken. The write and
search paths have no time to spare, and the cluster's logic must stay deterministic in the simulator.

## Metrics

**A node reports only local state.** The alternative was to export what health and `GET /_feed` return. Each asks every
node or shard, so 48 scrapes would make 48 times that traffic, and would wait for timeouts in a partition. Instead a leader
reports its own shards, without a ReadIndex, and Prometheus sums. Lost quorum is then the difference between shards
and leaders, which any surviving node can show.

**Gauges are computed by the scrape.** A node with 12 replicas and 3 consumers answered in 8 ms, with 159 samples
in 16 KB. Series are per index, not per shard, so a split adds none.

**Counters belong to the runtime.** The Prometheus client's default registry is static, which simulated nodes would
share. `NodeCounters` is a `LongAdder` per constant, and only the server module knows the client.

**One histogram update per request** is the cost on the hot path. CPU time of two clock reads, the label lookup and the
update, in a loop of 2 million per thread, three rounds, on a machine at a load average of about 120:

| Histogram | 1 thread | 8 threads on one series |
|---|---|---|
| Classic buckets, no exemplars (chosen) | 150, 133, 133 ns | 303, 213, 157 ns |
| The client's default: also native buckets and exemplars | 159, 218, 147 ns | 257, 273, 273 ns |

Both allocate 50 to 100 bytes. The difference is small; the text format has no native buckets anyway.

The first example configuration lacked `metrics_path`. Pointing a real Prometheus at a cluster showed that.

## The console's live feed

| Option | Problem |
|---|---|
| A temporary consumer | Holds history if the tab closes before it is deleted, and changes the cluster's metadata. |
| Reading a real consumer without committing | Starts at its committed position, which may be hours back, shows only its origins, and needs one to exist. |
| **Sampling the end of each log** | Skips events under load. Nobody reads 30,000 a second, so this was chosen. |

The sample shows old versions and deleted documents, which a search does not, so it needs the role `admin`.

The page has no framework and no build step, because it has six panels. Text reaches the page only as text nodes, and
Trusted Types turns any later mistake into an exception. Looking at screenshots found what the browser tests did
not: on a narrow screen the panels kept their column spans.
