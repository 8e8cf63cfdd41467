# A cold node declines queries, and warms up on copies of them

## Problem

A restarted node took its full share of searches as soon as it had views. On the machines of
[shared-segments.md](shared-segments.md), its first searches waited 7 to 8 s for columns. At 4,000 searches/s, most failed for a
minute, while the compiler used over a core.

## Options

| Option | Verdict |
|---|---|
| Store recent searches, and replay them at a start | Puts users' queries on disk, and does nothing for a new node. Not built. |
| Fetch the keys of resident data from a peer | Leaves the compiler cold. Not built. |
| Publish warmth in the cluster state | Late, and needs a metadata majority. Not built. |
| Decline live queries, and run copies of them | Chosen. It costs a declined search one more round trip. |

A coordinator asks a node that declined again, without that option, once no other replica is left.

## Measurements

Three local nodes on 8 cores of a busy shared machine, 200,000 documents and 300 searches/s through two of them, while the third
restarts. Each run has 7,500 searches.

| Build | Slowest search of each run | Searches that failed or took over 1 s |
|---|---|---|
| Before | 0.92, 1.27, 1.09 s | 0, 58, 18 |
| First version | 1.50 s | 40 |
| Final | 0.09, 0.15, 0.13 s | 0, 0, 0 |

The first version was worse than none. The likely cause is that the two older nodes still counted as cold, because their compilers
were busy. All three then decline, and the search returns to its first choice, which may be the coldest. A node whose declined
queries come back now raises its share.

## The stall of the first run after a restart

The guesses were compilation, and postings that load after a merge. The collector's log showed a third cause: most of each pause
was system time. G1 copies survivors into regions that were never touched, and takes their page faults while every request waits.
That lasts until the whole heap has been used, which fits the benchmark's resident memory of 18 GiB in a first run and 25 in a second.

| The first pauses after a start, node B | Count | User | System | Total pause | Longest |
|---|---|---|---|---|---|
| Default | 180 | 9.5 s | 21.3 s | 5.6 s | 180 ms |
| `-XX:+AlwaysPreTouch` | 170 | 9.5 s | 0.3 s | 1.7 s | 20 ms |

`bin/cedarline node start` now passes that option whenever it is given a heap size. Local clusters and default heaps do without,
because they would take a large part of a workstation at once. The benchmark's own first run has not been repeated with it.

## What this left unsolved

Both were seen on six 8-core virtual machines with 25 million listings each, and 3,750 edits/s. [node-startup.md](node-startup.md) continues with them.

- **A cold coordinator.** A restarted node gets its share of HTTP requests at once, while it replays its log and compiles. At 6,000
  searches/s, 2,651 searches and 63 edits that were sent to it timed out after 3 s, and none at other nodes. It also led shards again
  after 10 s. It needs a gradual start for HTTP, and a later return of leaderships.
- **All nodes cold.** At 2,000 and then 5,000 searches/s, none succeeded for 12 s, and all after 52 s. Most were shed at once, but
  900 attempts timed out.
