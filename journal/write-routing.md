# Leaving a frozen leader without resending to everyone

## Problem

A killed leader refuses connections, but a frozen one just does not answer, and looks like a slow one. No write
should wait over a second. And the status must be exact: anything but 504 promises that no attempt was appended.

## Options

1. **Time out the attempt, then look for the leader.** The timeout must exceed a healthy large batch's time.
2. **A short timeout, or sending the batch to all replicas.** Under overload every write is slow, so this
   multiplies the traffic when it hurts most. Not built.
3. **Leaders from the metadata group.** Puts it on the data path, and adds a heartbeat interval. Not built.
4. **Keep the attempt open, and probe.** After 200 ms without an answer, ask the other members who leads. Send
   the batch again only if one of them says that it does. All waiting writes of a shard share one probe loop.

Time for one write that is sent as its leader fails, in virtual milliseconds over 50 simulated seeds (minimum,
median, maximum):

| | Frozen | Killed |
|---|---|---|
| Option 1, with a 3 s timeout | 3000, 3002, 3005 | 282, 323, 445 |
| Option 4 | 281, 322, 801 | 282, 323, 445 |

With option 4 the wait is the election. On real processes (four nodes, 16 shards, 24 closed-loop writers at
about 1,000 writes a second, a shared 32-core machine with a load average of 175 to 195), the slowest write was
452, 494 and 487 ms in three SIGSTOPs, and 459, 453 and 476 ms in three SIGKILLs, of a node that led four to seven
shards. Every write returned 200.

## Exact statuses

Each call carries one flag: some attempt has no answer, or answered "unknown". It is handed on to the children
after a split. While it is set, a 429 or 503 from a leader is retried rather than returned, since it speaks only
for its own attempt, and any other refusal becomes a 504. That includes "index not found" when the index is deleted
under an open attempt.

The price of guessing the leader is that a write sent to a frozen node is uncertain even if that node no longer
led. So once a leader has failed, new writes wait for a probe to find one, and a shard without a majority gives
503s rather than 504s.

## Two traps found by reading

- The router repeats a command on the children of a shard that has split. For the split command itself, a lost
  answer would have split the children too, and so on. Splits have their own call, for exactly one shard.
- Grouping a bulk request looked up each item's shard in shared state. A split learned halfway through would have
  put two writes of one id into different batches, in no order. A request now uses one consistent lookup.

## Admission

One byte limit per node lets the writes that wait ten seconds for one dead shard take all of it. A fixed share per
shard is too small for a one-shard index, or too large for 64. A shard may instead hold as much as remains free: half
for one stuck shard, two thirds for two.

## Failover with everything on one small machine

`bench failover` with three nodes, the queue and the driver on one 8-core virtual machine, one run each. Feeds
and searches were right in both. Neither meets the goal of 1 s, and the cause was not profiled.

| Load | Slowest write, leader killed | Slowest write, leader frozen | Failed requests |
|---|---|---|---|
| 1 million listings, 1,500 edits and 300 searches a second | 7.6 s | 9.3 s | 391 |
| 200,000 listings, 500 edits and 50 searches a second | 0.72 s | 3.0 s | 4 |
