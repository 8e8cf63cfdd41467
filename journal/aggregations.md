# Aggregate once per node, and merge without a schema

## Problem

A search sends one request to each node for all its shards. Nodes can hold different versions of a
dynamic mapping, or different indices, and the coordinator's version can be the oldest. A request must
not be able to exhaust a node's heap.

## Choices

- **One collector per node.** The alternative, a result per shard, multiplies the reports and the error of
  `terms` by the shards on a node.
- **Results describe their own fields.** The parsed request has no schema; each report names the kind and
  date format of the fields that it read. Rendering from the coordinator's schema would treat a field
  that it has not heard of yet as a keyword.
- **No global ordinals.** They are rebuilt after each refresh, once a second here. A term gets a code from
  a hash table of the request, behind a direct-mapped cache of 65,536 ordinals for each segment.
- **Cardinality** is a set of hashes up to the threshold and then hash4j's HyperLogLog. Both are
  independent of order, so every replica gives the same number.
- **Memory is reserved before it is allocated**, and empty histogram buckets are counted as they are made.
  During the comparison below, a `fixed_interval` of `1s` over 500 days ended OpenSearch 3.5 (1 GB heap)
  with an `OutOfMemoryError`. Here a request of that kind is a 400.

## Numbers

All 500,000 synthetic listings in 10 segments; thread CPU time of three runs after three warm-ups; an AMD
EPYC at a load average of 180. No alternative was measured.

| Aggregation | ns per document |
|---|---|
| `stats` on a long | 38, 38, 38 |
| `terms`, 5 values | 53, 47, 49 |
| `histogram` | 139, 137, 136 |
| `date_histogram` by day in Europe/Berlin | 275, 220, 221 |
| `cardinality`, about 25,000 sellers | 371, 371, 365 |
| `terms` on brands | 524, 538, 585 |
| `terms` on sellers | 666, 586, 546 |

`terms` is ten times slower on many values than on five. The likely cause, not profiled, is the look-up of
each distinct ordinal in each segment, which decompresses a block in random order. Counting by ordinal in
an array and resolving the terms in order at the end of a segment is the first thing to try.

## Wrong guesses, found by comparing with OpenSearch 3.5

- A `range` bound on a `float` is rounded to a float. Without that, a stored 2.3 falls below `"to": 2.3`.
- `hard_bounds` differ by type: `histogram` drops the bucket that contains the minimum unless it starts
  there, and `date_histogram` drops the bucket that contains the maximum.
- `terms` with a `min_doc_count` of 0 lists all terms even under a `filter` that matches nothing, so an
  empty filter bucket must still be reported.

Calendar and fixed intervals agreed in five time zones across clock changes, except for an empty hourly
bucket at the half-hour change of Australia/Lord_Howe, which starts at the change here.
