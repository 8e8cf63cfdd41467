# suspects-9: a key that is dated over a minute ahead writes again after its index is created again

Found by a model tester, from history-11 of the review of limits. L6 and L14 of that review have related causes.

## Symptom

A write had a UUIDv7 key that was dated 90 s ahead. After the index was deleted and created again, its retry got 201 with another event id.

## Cause

`RecordKeyTimeBound` limited the floor to a minute ahead, so that one wrong clock could not block a name. It forgot the later keys without telling anybody.

## Options

| Option, on paper | Result |
|---|---|
| Refuse keys that are over a minute ahead | Stops clients that work today, for a deletion that may never come. |
| No limit | A key that is a year ahead blocks all dated writes to the name for a year. |
| Store the times of those keys as intervals | A client whose clock is an hour ahead still blocks everybody for an hour. |
| Refuse the deletion | The operator learns of the clock before any change. Alone, it misses a key that is saved after the check, or on a shard that does not answer. |

## Fix

The last option, with the second behind it. `KeyTimeGuard` reads the shards' bound before every deletion, and answers 409 if it is too far ahead. From level 4, the fence's bound has no limit, unless the
request had `discard_idempotency_keys=true`. The command and the pending fence carry that flag, so that a new metadata leader honours it. A later deletion with the flag also ends such a floor.

The check gives up after 2 s, and the deletion proceeds: an index with a lost shard must remain deletable, and its fence supplies the bound.

## The guessed midpoint (L6)

A former write index without a bound, as after a restore or an override, got the midpoint between switch and deletion as its floor. The same check now records the bound just before the deletion.
If the shards cannot tell, the floor is the full minute, also when the fence of a deletion is overridden. Level 2 cannot store a bound, so there the floor rises before the deletion, and the fence of a deletion is read too.
The midpoint remains only as level 2's fallback: the full minute there would refuse a minute of writes after every deletion, because no state tells that the floor is already exact.

## A metadata leader of 0.3.0 (L14)

It sets the floor before the index has stopped saving keys. A deletion now gets a 503 while any metadata voter runs 0.3.0, since any of them can lead next.

The first version answered 409, and `verify` reported ten undocumented statuses in a rolling upgrade from 0.3.0. It was right: nothing is wrong with the request or the index, and a repetition succeeds once the upgrade has advanced.
The check of undated keys already answers 503 for a shard under that release.

## Cost

One read of each shard before a deletion, and up to 2 s if one is lost. After the override of a deletion's fence, the name refuses dated keys for a minute.

Tests: `FastClientClockTest`, `OutcomeLevelTest`, `key_from_fast_clock_writes_again_after_recreation.py`.
