# J35: large mappings stalled writes to other indices

Found by a model's review, and [measured](J35-mappings-without-budget.md#measurements) with `limits/large_mappings_stall_other_index.py`: while an index of 9,600 fields
changed its mappings, a write to another index took 5 s.

**Open. The part of the fix in the write queue [was undone](#the-undoing).**

## Cause

The first guess was the validation of new fields. A profile of the three nodes put only 5% of the 8,305 samples of the replication threads there.

| Samples | Where a replication thread worked on whole mappings |
|---|---|
| 3,500 | `IndexingReport.measureEntry` built a schema, for every entry |
| 2,600 | `MappingHistory.recordChange` built two |
| 1,100 | `recordChange` compared the JSON, several times for each shard |
| 560 | `DocumentValidator` built the current schema, and mapped new fields |

`measureEntry` follows `recordChange`, and should have found its schema cached. But a full Caffeine cache admits by frequency, and the replaced versions had been used more often than the new one.

## Fix

- `StoredMappings` answers both questions of the apply path from the JSON, and compares two versions once for each node.
- `IndexSchema.of` also finds every schema that is still reachable, whatever the bounded cache admits.
- `SchemaLoader` builds a leader's schemas on a worker before it evaluates writes or expiries, and refers to them softly.
- The loop stops validating a source at its first new field. `NewFieldSources` maps those sources on the new pool `MAPPING`, and the request then proposes the fields as before,
  or is evaluated again with the errors that the worker found.

`recordChange` no longer records a period merely because a definition has a defect. Changes of mappings and settings refuse such an index, and a reshard keeps its mappings,
so that period selected the same empty schema.

**Tests.** `SchemaCacheTest` and the first two cases of `SchemaBuildTest` fail without the fix. No test would notice a schema that the apply path builds again; the script would.

| Slowest write to the other index | `PUT _mapping` | Single writes | Bulk | Load average, on 32 cores |
|---|---|---|---|---|
| Before, with a profiler | 0.49 s | 1.30 s | 4.81 s | Not recorded; about 100 some minutes later |
| New fields on `PREFETCH`, with a profiler | 1.07 s | 1.13 s | 0.74 s | 186 |
| The same, without it | 0.26 s, 0.35 s | 0.34 s, 0.32 s | 1.25 s, 1.26 s | 99, 135 |
| New fields on `MAPPING` | 0.15 s, 0.76 s | 0.33 s, 0.47 s | 0.71 s, 0.75 s | 79, 144 |

In the second row the replication threads had 910 samples and built no schema, but pauses of the collector reached 0.9 s. A further run of that build, without the `PUT`s, stayed below 0.4 s and showed a leader change in the other index.
A new leader waits for `PREFETCH`, which suggested the separate pool; that this caused the 1.25 s was not confirmed. The parts of the fix were not timed separately.

`writes/new_field_without_metadata_gets_500.py` failed its one run, at a load average of 155: an attempt exceeded 3 s, which leaves 0.5 s beyond the wait for the metadata group.
Five such writes then took 2.51 to 2.57 s with the fix, and 2.51 to 2.58 s without it.

## Cost

- A leader's first write under a new definition takes one more step on a worker. Each node has one more pool.
- An invalid document with a new field leaves the write queue until the worker has refused it, as a valid one always did. If the proposal of other fields fails first, it can get a 503 before its 400.

## Rejected

| Option | Why not |
|---|---|
| Delay the application of an entry until a worker has built its schema | It changes the contract of `StateMachine.apply`, and a delayed replica counts as unfit to lead. |
| Log whether a change affects indexing | It needs a new format, and helps only from level 4. |

## What remains

Each document with a new field still builds the whole schema, so a bulk of them times out in large mappings, as before: `limits/new_fields_of_large_mappings_time_out.py` is expected to fail.
A fix must add a field without a full parse. By the code, a step of expiry builds a schema on the loop if the definition changes while that step is queued and no other thread has built it.

## The undoing

A model tester then found five bugs that the change of the write queue had caused, all with plain use: [core-270](core-270-bulk-spins.md), [core-271](core-271-proposals-exhaust-heap.md),
[core-272](core-272-mapping-backlog.md), [core-273](core-273-later-item-decides-type.md) and [core-274](core-274-rounds-at-field-limit.md). One stopped a node, which is worse than the stall.
`NewFieldSources`, `SchemaLoader` and the pool `MAPPING` are removed, and so are the costs above. `StoredMappings` and the lookup of reachable schemas stay, because the tester found nothing in them.

With only those, the slowest writes took 0.35 s, 1.18 s and 4.53 s in one run, at a load average of 160. So the stall beside a bulk is back, and the first guess was nearer than the profile suggested.
Another attempt needs one worker task for each index at a time, and must keep the request's position in the queue and hold later writes of its documents.
