# writes-6 and clients-3: a keyed write without an id is applied twice

Model testers of the areas `writes` and `clients` found them. Both are open on the server.

## Cause

A single write derives its id from the key. A bulk item derives it from the key, the fingerprint and an occurrence number, also if the key is its
own. Outcomes are stored under the document's id, so each form has its own outcome, usually on another shard.

## Fixed part

The Java client removed duplicates from a bulk by identity. `Write` now has value equality, so a redelivery with the same key and bytes is sent once.
`WriteRetryTest.sendsWritesWithEqualKeyAndContentOnce` fails without that. It costs one hash of each body.

## Options for the server

None was built.

| Option | Defect |
|---|---|
| Give items with their own key the single write's id | The retry of an item that 0.2.0 saved misses its outcome, and writes again. |
| Give them occurrence 0 | The retry of a second occurrence that 0.2.0 saved gets another document's outcome, or writes again. |
| Keep both ids, and look up the other first | Two attempts in flight both miss. A retry with other bytes is still a new write. |
| The single write's id from level 2, after a lookup of the old id | Nodes learn the level at different times. An attempt under the old id can commit after that lookup, which doubles an ordinary retry. |

The last one is correct with a fence:

1. Raising the level fences every index, as an alias switch does. A shard then refuses mutations that were resolved under an older state.
2. A coordinator chooses the derivation by the level in the state that resolved the name, anew in each attempt.
3. At the new level it awaits that fence. It then looks up the old id, with its occurrence number, in the current and the former write indices,
   and writes under the new id only if there is no outcome.
4. The lookup ends after `index.idempotency.retention`. A restore of an older backup must start it again.

That costs a read on a second shard for each such item during the retention. A retry with other bytes of an item from before the fence stays undetectable.
