# Memory outside the heap

## Problem

At 25 million listings a node had 30 GB of anonymous resident memory, with 12 GB of heap, a native budget of 8 GB
and a fetch cache of at most 1 GB. The goal is 24 GiB with a heap of 16 GiB.

Reads of the store spent time in `sysmalloc` and `mprotect`, so glibc's arenas were growing. The likely cause: a
freed block returns to the arena that allocated it. When search threads evict the blocks that other threads cached,
one set of arenas grows while the other stays resident, up to twice the block cache. That fits the size of the
excess, but the arenas were not inspected.

## Change

The default `native-memory` is at most 2 GiB, instead of half the heap. The page cache holds the same blocks
compressed, and the fetch cache holds the frequent hits.

## Not adopted: fewer arenas

`MALLOC_ARENA_MAX=4` is not a default, because its two comparisons disagree. An operator can set it in the
environment.

`bench slice --memory 4gb`, which gives a heap of 2.2 GiB and a native budget of 1 GiB; one run each.

| Set-up | `MALLOC_ARENA_MAX` | Resident, GiB | Searches/s |
|---|---|---|---|
| 1.5 million listings, 12 shared cores each, run at the same time, heap touched and not allowed to shrink | 256 | 3.7 | 13,305 |
| | 4 | 3.3 | 14,755 |
| 2 million listings, 8 cores, heap touched but allowed to shrink | 256 | 3.4 | 12,754 |
| | 4 | 2.0 | 4,651 |

The last row is not explained. Its resident memory is below the heap's size, so the heap was not the same in that
pair, and a small heap would also be slow. There is no collector log to confirm it. The first pair was run to
exclude that, and shows no slowdown.

Not measured here: the cost of the smaller block cache, contention for four arenas on 32 cores, and the total at
25 million listings.
