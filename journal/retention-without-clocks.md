# Forgetting outcomes without trusting a clock

## Problem

Outcomes of idempotency keys must be dropped at some point, on every replica alike, and a retry inside
the retention must never apply twice. The first design used one rate-limited wall-clock watermark for
both the time at which an outcome was logged and the key's own time.

Working through clock faults showed three holes:

- A leader whose clock is a day behind stamps outcomes below the watermark. They are forgotten at once,
  and the retry of an undated key doubles.
- A watermark that may rise at r times real time shortens the retention to 1/r after a jump forward.
  With r = 1 it never recovers from downtime.
- The first value has nothing to be rate-limited against. One wrong clock at index creation would refuse
  every dated key, including those that coordinators generate, until real time caught up.

## Choice

Two separate quantities, both logged.

- **Age** is the sum of monotonic time that leaders have logged, at most 10 s per record. It never runs
  faster than real time. Outcomes are stamped with it, and kept until the age has grown by the retention
  plus one step. Downtime and elections only lengthen the retention.
- **Key watermarks** (one for client keys, one for generated keys) are wall-clock values. They stay at
  zero until the shard is one retention old, start no higher than the first wall clock ever logged, and
  rise at most twice as fast as the age. A dated outcome is kept until its key is below the watermark,
  and an unknown key below the watermark is refused.

Refusing is always safe, so a leader also refuses an unknown UUIDv7 key that is older than the retention
by its own clock. That gives the documented 422 on a new index too.

Removal is a local sweep. Readers and repair digests treat a value past the logged floors as absent, so
replicas need not sweep at the same time. RocksDB's Java API has no compaction filter that could do it.

## What remains

A coordinator whose clock was more than ten minutes behind a shard's got 503 for writes without a key ([J30](bugs/J30-slow-coordinator-clock.md)).
A clock that was far ahead expired documents early ([J1](bugs/J1-expiry-by-one-clock.md)), and the third hole above stayed open
([leads-3](bugs/leads-3-fast-clock-raises-watermarks.md)).

## A short retention doubled the coordinator's own retries

A review found that with `index.idempotency.retention` far below a request's `timeout`, an undated key's
outcome could be forgotten while the coordinator was still retrying that request. No watermark protects an
undated key. Its outcome is now kept for at least ten minutes, and a coordinator retries for at most five.
