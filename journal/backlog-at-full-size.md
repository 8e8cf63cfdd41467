# A sink that is down for 21 million events

## The question

A sink that was down for 18 million events must get all of them, in order, while 30,000 edits/s continue. The speed goal is a drain in 60 s,
with a flat heap and the other consumers within their limits. [The earlier run](verification.md) was on one machine, and preceded
[a store per replica](store-per-replica.md) and [batched edits](edit-batching.md).

**Every event arrived once and in order. The speed goal is missed:** 21.3 million events took 124 s.

## Method

One run at `b09c641`. Six 8-core virtual machines with 6 GiB heaps hold 12 shards × 3. Four more each run a generator and one consumer's queue.
They send 30,000 keyed single edits/s and 200 searches/s, open loop. One queue is killed after a minute, and started on the same files 22 minutes later.

The catalog of 1 million synthetic listings was a mistake. The workload's deletes emptied it, so more and more edits got 404, and 18 minutes
saved only 18.5 million. Loading 3 million listings then added as many events, and restored the share of saved edits to 97% for the drain.
A first attempt to drain by the clock was abandoned for that reason, before it restarted the queue.

## Results

| Seconds after the queue's start | 0 | 21 | 42 | 64 | 85 | 107 | 124 |
|---|---|---|---|---|---|---|---|
| `lag_events`, millions | 21.3 | 17.4 | 12.3 | 7.2 | 3.5 | 0.8 | 0 |

The backlog fell by about 240,000 events/s at best, and 172,000 on average; the goal needs 300,000. The edits ended 4 s before the drain did.
The falling rate fits a limit for each node, which has [one request of 2 MiB in flight](feed-speed.md). No profile was taken.

| | Before the drain | During it |
|---|---|---|
| Edit p99 per window, ms | 33 to 65; up to 339 after a generator's start | 71 to 253 |
| `lag_millis` of the other consumers, sampled every 4 s | | 41 to 128 |

- All four topics hold the same 25,540,502 events, by count and by a digest of event id, document id, key and version. That count is the
  acknowledged edits plus the load. Each document's versions are consecutive, and no event has another origin.
- Before the load, one topic's 18,548,732 events also matched the digest of the acknowledgements. The load's responses were not digested.
- On the two nodes that were read, the lowest heap after a young collection in each two minutes moved between 0.6 and 3.0 GB, and returned to
  about 1 GB late in the outage. That includes old garbage, so it only bounds the live heap.
- The consumer retained 13.0 GB of log per replica, about 610 bytes an event. No node logged an error, and no election occurred in the first 18 minutes.
