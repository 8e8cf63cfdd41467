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

## Second attempt, for an index that is deleted with its names

**Still open.** A model's review proposed to refuse the creation of such a name without `discard_idempotency_keys=true`. Two histories send the same requests with the same bytes:

| After `DELETE /listings` and `PUT /listings`, a write with the key `edit-1` is | It must |
|---|---|
| A late retry | Not be applied |
| A reload of the same data, such as a second run of the README's example | Be applied, as the manuals of all releases say |

So every fix breaks the second, whether it refuses the deletion, the creation or the write. `experiments/refuse-every-deletion-with-undated-keys.patch` is the simplest: it extends the 409 to every deletion.
With it, `undated_key_writes_again_after_recreation.py` passes. But two of the four other scripts that were run, which only delete an index after keyed writes, fail in their set-up
(`bulk_source_estimate_refuses_updates.py` and `by_query_key_outlasts_recreated_index.py`). Refusing only the creation would still stop the second, and every deletion would wait for a scan of all outcomes.

It was not adopted. The first write is deleted with its index, which had no consumer, so no index holds both; the harm is that a late retry can overwrite a later edit. A UUIDv7 key, which the official clients' hooks use, is refused.

The index's first undated key can also still commit between the check and the fence. A scan after the fence would find it, but could then only refuse all undated keys of a live alias, as in the first attempt.

## Third attempt: refuse the creation

**Still open.** `experiments/refuse-creation-after-undated-keys.patch` builds the review's remedy for one node: each deletion scans the outcomes and marks the name,
and the creation of a marked name gets a 409. The mark is in memory and never expires, and the scan precedes the fence. Neither affects these results.

| Script | Without the patch | With it |
|---|---|---|
| `undated_key_writes_again_after_recreation.py` | Fails | Passes |
| `experiments/recreate_index_with_undated_keys.py`: delete, create and write with a new key, ten times | No creation fails | 9 of 10 creations get a 409 |
| `by_query_key_outlasts_recreated_index.py` | Not rerun | Its set-up gets a 409 |

It was not adopted: a test suite with keys like the README's `edit-1` could create its index once in each retention. Refusing only the keys that the deleted index held
would pass the second script, but not a suite with fixed keys, and needs those keys to be stored without their shards.
