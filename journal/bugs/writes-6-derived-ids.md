# writes-6 and clients-3: a keyed write without an id is applied twice

Model testers of the areas `writes` and `clients` found them. Fixed from feature level 2.

## Cause

A single write derives its id from the key. A bulk item derives it from the key, the fingerprint and an occurrence number, also if the key is its
own. Outcomes are stored under the document's id, so each form has its own outcome, usually on another shard.

## The Java client

The Java client removed duplicates from a bulk by identity. `Write` now has value equality, so a redelivery with the same key and bytes is sent once.
`WriteRetryTest.sendsWritesWithEqualKeyAndContentOnce` fails without that. It costs one hash of each body.

## Options for the server

The last was built, with a fence.

| Option | Defect |
|---|---|
| Give items with their own key the single write's id | The retry of an item that 0.2.0 saved misses its outcome, and writes again. |
| Give them occurrence 0 | The retry of a second occurrence that 0.2.0 saved gets another document's outcome, or writes again. |
| Keep both ids, and look up the other first | Two attempts in flight both miss. A retry with other bytes is still a new write. |
| The single write's id from level 2, after a lookup of the old id | Nodes learn the level at different times. An attempt under the old id can commit after that lookup, which doubles an ordinary retry. |

## Fix

1. From level 2, a write with its own key and no id gets the single write's id. Each attempt chooses by the level of the state that resolved its name.
2. The raise marks every index (`IndexMetadata.legacyIds`) and raises its fence. A restore marks its index too.
3. In each marked current or former write index, the coordinator first looks up the id of level 1: with the item's occurrence number, then with 0.
   The shard logs the fence before it answers, so no attempt of level 1 commits after the lookup. The first design awaited a pending fence of the
   whole index, with which one unavailable shard would have stopped all such writes.
4. The mark ends after twice the retention, in monotonic time. A shard then refuses a UUIDv7 key from before the raise by its date, so no wall-clock floor is stored.

## Tests

`DerivedIdTest`. Its first test fails without the fix, and three of the four races fail without the fence. `keyed_write_without_id_is_doubled.py` and `java_create_without_id_doubles_under_one_key.py` pass.
The first draft of the test of step 4 failed, because a running measurement does not count for a mark that is set during it.

## Cost and limits

- While an index is marked, each such write takes a read on a second shard, and gets a 503 if that shard is unavailable.
- Items without an id can no longer share one `idempotency_key`: other content gets a 422, and equal content is one write.
- A retry with other bytes of a bulk item that was saved at level 1 stays undetectable, because only its bytes lead to its id.
  Finding it by its key would need a scan of every shard's outcomes for each write, and would not decide the case. In 0.2.0 a key is scoped to one
  document, so two items with one key and other bytes were two writes. If only the first was saved, the resend of the second is the same request on
  the same state as this retry, and a 422 would drop it. That is an argument; nothing was built.
- A bulk's header key still derives ids from the content, because a partial resend changes the items' positions.
