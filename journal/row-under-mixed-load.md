# One row under searches and edits together

## Problem

A row served 13,000 searches a second alone, but about 5,000 beside 30,000 edits, with a p99 of 134 to 155 ms at
only 4,000. The goal is 16,700 at 3.5 ms of CPU each, with a p99 of 50 ms plus two network probes (at most 85 ms).
**The p99 is missed, and the rate is met only by a warm row**; [the final runs](#final-runs) have the figures.

The row is 16 8-core virtual machines on busy shared hosts, with 400 million synthetic listings and no replicas.
Every run after a restart begins from a clone of the same data directory. The generator does not check search answers.
Latencies are top-k p50 / p99 in ms. Unless stated, a figure is from one run beside 30,000 edits a second.

## Where the tail comes from

| Cause | Evidence |
|---|---|
| The slowest machine | At most times the host took 1.5 to 3.2 cores from one machine, and every few minutes from another. Its queries waited 20 to 160 ms for a thread, and those of the fastest 1 to 3. The share of searches that a slow node gets falls only where there are replicas. |
| Collector pauses | 230 to 370 ms a second over the row at 5,000 to 8,000 searches, so a quarter of all searches met one. The longest were 55 to 75 ms. |
| Run queues | At 5,000 searches, transport and HTTP threads waited for a core 1.4 and 2 times as long as they ran. The machines' network takes about 20 of the 128 cores for 155,000 packets a second, of which edits send over half. Even a saturated machine stays 0.6 to 1 core idle. |
| The search limit | It followed whichever node was slow, and shed searches while the others had 2 or 3 idle cores. |
| A cold page cache | In the first run 40% of store reads went to the disk, and with one very slow host the row served 3,800 searches a second without edits. Later runs read the files once at the start. |
| Merges | 2 to 15 cores, most in the first two minutes. |

Refreshes take 1.5 cores, and TCP retransmits under 0.02% of its segments. A profile of one node's search threads by wall time
showed no waits for locks or loads. One stall of 1.7 s on one node, in 16 node-minutes of fine samples, is unexplained.

## Each change alone

One build had switches that changed every 10 or 20 s (`experiments/mixed-load-switches.patch`, for commit a9201e4). Latency
followed the slowest host more than any switch, so mostly CPU and packets can be compared. In two of those four runs and in the
Shenandoah column below, **the sinks were down** by mistake, which changes the cost of edits by up to 2 cores.

| Change | Gain | Cost | Verdict |
|---|---|---|---|
| Within a row, forward only a body that was seen before | 22% of searches are forwarded, not 94%: a round trip less, and 148,000 packets a second, not 156,000, at 5,000 searches | Cache hits 8.6%, not 10.2%, with 65,536 remembered hashes. It now has four times as many, in 1 MiB | Chosen |
| Snapshots do not fill the block cache | Search threads outside the query phase: 8.0 cores, not 8.8 | Indexes and filters must stay outside the cache, or a read could load them each time | Chosen |
| No early hedge of an only replica | 0.8 cores in the search loop, not 1.0; the switch also stopped the pings, which remain. A saturated row had made 9,000 such hedges a second | | Chosen |
| The limit aims at a queue of 240 ms, not 15 | At 7,500 searches: 74 shed in 180 s, against 8,818 in 60 s | Node queues of up to 184 ms | Chosen as a threshold: limiting starts at 250 ms, or after 5 s of a shorter queue, and still aims at 15 ms. That form was not measured alone |
| Leases are found by reader; the default fuzziness needs no pattern | 0.7% of a node's profile; not measured alone | | Chosen |
| Batches of 20 ms | 130,000 packets, not 145,000 | Up to 13 ms more waiting | Rejected |
| A search thread per 12 waiting queries | Query phase 295 µs, not 305 | p50 95, not 87 | Rejected |
| All shards refresh at the same wall time | At most 0.3 points of cache hits. A common restart may have aligned them already | Indexing in bursts | Rejected |
| Scheduler slices of 0.3 ms for I/O threads | None: 44–53 / 155–293 against 40–42 / 128–339, in four windows each | | Rejected |
| The same, and merges under `SCHED_IDLE` | 34–44 / 128–198 | A saturated node would not merge, and a starved merge can hold the index writer's lock | Rejected |

## The collector

I blamed the pauses, saw Shenandoah cut them from 250 to 20 ms a second, and made it the default. **That was wrong**:
I had not compared latencies on one build. At 7,000 searches, one run each, with less steal during G1's:

| | Shenandoah; four variants, on four nodes each | G1 |
|---|---|---|
| Pauses over the row, ms a second | 39 | 292 |
| Search p50 / p99 | 75 / 455 | 36 / 122 |
| Edit p99 | 148 | 56 |
| Cores; query phase, µs | 75; 189 | 68; 169 |
| Of 5,000 searches a second, served from 20 to 40 s after the first | 3,654 | 4,978 |

During a concurrent cycle a node's queries waited two to five times as long, and cycles ran for 12 to 54% of the time. So some
node was always in one. Neither the generational mode nor a single collector thread changed that. G1 returned, with compact
object headers, which were not measured alone. Then four settings ran side by side, on four nodes each, at 9,000 searches:

| Young generation | Pauses a second | Median and longest, ms | Paused, ms a second | Collector, cores |
|---|---|---|---|---|
| 700 MB, G1's minimum | 1.1 | 16–21; 33 | 21–24 | 0.12–0.14 |
| The same, tenuring at once | 1.1 | 16–21; 45 | 18–23 | 0.08–0.10 |
| 280 MB | 2.9 | 10–18; 33 | 30–51 | 0.15–0.19 |
| **3 GB; chosen as a fifth of the heap** | 0.25 | 30–36; 43 | 7–9 | 0.06–0.07 |

Its effect on pauses in bulk loading was not measured.

## The result cache is near its bound

Hit rates in percent, by simulating 3 million requests of the workload:

| Lifetime of a result | 5,000/s | 11,000/s | 16,700/s |
|---|---|---|---|
| 0.7 s, as today, with every search forwarded | 10.2 (measured: 10.5) | 13.7 (measured: 13.8) | 15.7 |
| Refreshes aligned, 1.1 s on average | 12.0 | 15.6 | 17.7 |
| 2 s, which would need refreshes that take no time | 14.9 | 18.9 | 21.1 |
| 60 s | 33.1 | 37.6 | 40.2 |

So the limit of 2 s leaves about two points to gain, and I gave up about one of today's for fewer packets.

## Not built

- Remembering which nodes filled a search's page would spare second rounds and hits. It needs every search forwarded, and
  would gain about 5% by estimate.
- A fetch cache that survives merges needs a document's version in each hit.
- Parsing the request on each node is 2.3% of a node's profile, which does not pay for a second codec.

## Final runs

Commits b09c641 and 1e32ea8 alternately, three runs each. Each had 60 s of warm-up, and then these phases of 20 to 25 s. The commits also
differ by the work on the query phase (219–227 µs before, 115–120 after) and on edits, **which is most of the gain**.

| Offered searches : edits | Before: served | Top-k p99 | Edit p99 | After: served | Top-k p99 | Edit p99 |
|---|---|---|---|---|---|---|
| 11,000 : 0 | 11,003, 10,307, 10,999 | 308, 816, 580 | | All | 68, 65, 65 | |
| 4,000 : 30,000 | All | 105, 128, 105 | 51, 56, 53 | All | 91, 82, 87 | 46, 46, 48 |
| 8,000 : 30,000 | 7,776, 7,730, 7,950 | 1,042, 992, 777 | 100, 100, 95 | All | 180, 180, 241 | 78, 78, 82 |
| 12,000 : 30,000 | 8,843, 8,285, 8,360 | 1,149, 1,266, 1,266 | 91, 116, 100 | 11,826, all, all | 992, 241, 293 | 155, 105, 122 |
| 16,700 : 30,000 | 9,673, 8,318, 9,096 | 1,149, 1,094, 1,149 | 100, 105, 105 | 15,070, 14,775, 14,987 | 1,330, 1,330, 1,149 | 128, 208, 141 |
| 26,000 : 0 | 16,270, 15,547, 15,618 | 900, 900, 900 | | 25,977, 24,984, 25,254 | 455, 640, 609 | |

In the last phase a search took 5.37, 5.50 and 5.63 ms before, and 3.24, 3.37 and 3.33 after. Of the 3.24, query phases are 1.56, the rest
of the search threads 0.69 (before: 0.95), transport 0.54 (0.68) and HTTP 0.22. Higher rates batch better and hit the cache more, which is
part of that gain: at 11,000 those four come to 4.4 ms, and to 6.0 before. Beside 16,700 searches, an edit was searchable within 2.0 to 2.3 s
at p99, by polls that were themselves shed.

Resident data now reaches its limit during merges: up to 6,400 query phases a second in the row counted a memory shortage, and none before.

The last run continued, with 1 to 2 cores of merges at the higher rates. Beside 30,000 edits it served all of 4,000, 8,000, 12,000 and 16,700
searches a second, at 23 / 82, 34 / 134, 48 / 208 and 95 / 308 ms, and later 16,700 again at 100 / 339. The earlier commit had no such continuation.

The first reconciliation of that run lacked 132,000 to 141,000 events in each sink. My script had created the consumers 30 s after the
edits began, by which time about 140,000 were sent. With new consumers, all 1,048,231 edits of a further 35 s reached each of four sinks
once and in order, by count and digest.

## OpenSearch did not start on a row

OpenSearch 3.5 was set up on sixteen other machines, to load the same listings. On an address other than loopback it requires 65,535
file descriptors. The machines' hard limit is 20,000, and raising it was refused, so the row has no comparison with it.
