# Time from a restart to service

## Problem

A node with 25 million listings must serve again within 30 s of a restart. We looked for anything that grows with its size.

## Measurement

One node with four shards on an 8-core virtual machine, loaded with synthetic listings at about 38,000 a second. It was killed right after the load, and again 40 s after it had recovered. The page cache was warm. Times are from the start of the process, in one run each.

| Listings | Killed | HTTP answers | A write succeeds | A count is complete |
|---|---|---|---|---|
| 2 million | After the load | 3.0 s | 13.6 s | 17.6 s |
| 7 million | After the load | 2.9 s | 3.0 s | 20.2 s |
| 2 million | At rest | 2.5 s | 2.6 s | 3.4 s |
| 7 million | At rest | 3.1 s | 3.2 s | 4.0 s |

At rest, 5 million more listings cost 0.6 s. Even if that is all growth and no noise, 25 million would take about 6 s; that size and a cold page cache were not run. Nothing was changed.

The rest is the replay of what was written since the last flush and the last index commit, up to 30 s of it. That depends on the write rate and on where in the interval the kill falls, not on size. A node that is killed at its full load rate can therefore need about 30 s before it searches; its peers serve meanwhile.
