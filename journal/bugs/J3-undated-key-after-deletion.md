# J3: a retry with an undated key writes again once its alias's former index is deleted

Known from the design ([retries-across-aliases.md](../retries-across-aliases.md)), and shown on real processes by a model tester (history).
**Ended by the second option.** The first was built and failed.

## Cause

The outcome is deleted with the index. A key that is no UUIDv7 has no date, so its retry equals a new write. A fix must act before the outcomes are gone.
An index with consumers cannot be deleted, so no consumer receives both events, but the retry can overwrite a later edit.

## Options

| Option | Defect |
|---|---|
| Refuse unknown undated keys for the rest of the retention | Stops every client with random keys for 24 hours. |
| Refuse the deletion while the index holds undated outcomes | Those users lose `remove_index` swaps, and deletion as the way to free a disk. |
| Keep the deleted index's shards for lookups | Its documents stay on disk for 24 hours, and drains and rebuilds must handle shards without an index. |
| Keep digests of the keys in the cluster state | Holds only for small indices: a day at 30,000 writes a second is 2.6 billion keys. |
| Copy the undated outcomes to the alias's write index while the deletion is pending | The best one, but incomplete. |

The last would scan each shard's outcomes after the deletion's fence, and log them as `KeyOutcome` records. Their keys need the deleted index's UUID
as a prefix, or a new write to the other index with the same key would be dropped. Write histories and backups must then name the index that holds them.
It cannot help if the alias has no write index at the deletion, and it must give up if that index is unavailable or its disk is full.
It also makes every deletion of an aliased index wait for a scan.

## Attempt

`experiments/refuse-undated-keys.patch` gives an undated key the oldest time within the retention, so the alias's floor refuses it. The script then passes.
But `AliasSwitchTest.deletedFormerIndexRefusesOnlyKeysThatDateFromIt` fails: a new write gets a final 422, as would every write with such a key for a whole retention.
That is worse than the bug.

## Test

`retry_after_former_index_deletion.py` expects the 409.

## Outcome in 0.4.0

The deletion is refused, and `discard_idempotency_keys=true` answers that option's defect. `UndatedKeyGuard` must learn whether an index holds such keys:

| Option, on paper | Result |
|---|---|
| Refuse for every former write index | Also stops users of the hooks, whose keys are all dated. |
| Keep the age of the last undated key in each shard's state | Constant time, but a new format, and unknown for released data and restored rows. |
| Scan the outcomes | Chosen. It is exact for all data and ends at the first such key, but reads every outcome of an index without one. |

The scan runs in steps of 8,192 rows on all shards at once. Its rate was not measured; if it outlasts `timeout`, the deletion gets a 503 that names the flag.
It precedes the deletion, so an index's first undated key can commit in between. Closing that window needs a write block, which an interrupted
request would leave behind. `UndatedKeyGuardTest` and `IdempotencyIT` test it.
