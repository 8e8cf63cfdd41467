# Locks on the search path

## Problem

On 32 idle cores, 25 million listings reached 24,000 to 28,000 searches/s with only 22 or 23 cores busy. A lock
profile showed 15 to 20 threads blocked at any time, mostly on the monitors of `SearchPeer` and `SearchQueue`. The
earlier tuning had used threads for 4 cores.

## Changes

| State | Was | Is |
|---|---|---|
| A peer's outstanding calls | A linked set under a monitor | A concurrent map by call id, which the 10 ms tick sorts, so the simulator stays deterministic |
| A peer's share and delay | The same monitor | One immutable record, replaced by compare-and-set |
| The search backlog | Two deques under a monitor | Two lock-free queues, each with an atomic count that keeps the exact bound |
| The search pool's queue | `LinkedBlockingQueue` | `LinkedTransferQueue` |
| Cache grants | `ConcurrentHashMap.merge`, which locks the bin | An atomic maximum for each coordinator |
| Current views | A tree under a monitor | A skip list, and a reference count that never rises from zero. A failed attempt is repeated under the monitor. |

Not built: an append-only queue of calls that the tick prunes, because it keeps finished responses alive; and a
copy-on-write map of views, because every lease extension would copy it.

## Result

`bench slice --listings 200000`, 32 cores shared with other work (load average about 20), one run each, with all
changes together. Waits are JFR monitor events of 20 µs or more, over 22 s of the run.

| | Searches/s | Busy cores | Saturated p99 of `relevance` | Wait, thread-seconds |
|---|---|---|---|---|
| Before | 27,615 | 12.1 | 13.1 ms | 209 |
| After | 53,622 | 17.8 | 4.8 ms | 20 |

Another run after the change gave 51,619. With searches this cheap, locks weigh more than at 25 million listings.
The simulator passed 300 seeds.

## Left

- 16 of the 20 thread-seconds wait for resident data to load: `ShardEntry.updateValues`,
  `SegmentColumns.loadSlot` and `ResidentCache.getSegments`.
- The open-loop p99 at half of each rate was 116 ms before, and 88 and 50 ms after. The longest search took 250 ms,
  but the longest safepoint 43 ms, so the collector alone does not explain it.
- `ViewLeases` keeps its monitor. A search whose hits are fetched inline does not take it, so it was not measured.
- System calls are unchanged: `epoll_wait` 7%, `writev` 7%, and the wake-up of the HTTP thread 3%.
