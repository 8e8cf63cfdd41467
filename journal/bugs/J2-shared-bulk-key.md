# J2: one `Idempotency-Key` header on several bulks makes a repeated item a retry

Found by a review; a model tester of recorded histories reproduced it. **Ended by a refusal.**

## Symptom

A bulk sets `L1` to 10, another request sets it to 20, and a second bulk with the first one's header sets it to 10. That item gets
its original 2xx, and is not written.

## Why the two cases cannot be told apart

| Request | Client A | Client B |
|---|---|---|
| 1. Key K, items `L1=10` and `L2=1`; `L1` commits, but gets a 504 | The same | The same |
| 2. Key K, item `L1=10` | Resends its failed item | Sends a new edit |

The server receives the same bytes at the same times. A must get one event, and B two. Any rule is wrong for one of them, and the
same holds for a whole bulk that is sent twice.

## Options, by reasoning; none was built

| Option | Result |
|---|---|
| Add a digest of the body to the key | Every partial resend doubles the items that had committed. |
| Store that digest, and answer 422 if it differs | Every partial resend of a saved item gets a final error. |
| Store the item count and a digest of the item set, and answer 422 unless the bulk is smaller | Detects full batches of a helper, but not its last, smaller one. A client that resends a failed item together with new ones, which is safe today (`AliasSwitchTest.retriedBulkKeepsItsFailuresAndWritesOnlyItsNewItems`), gets a final error for a saved write. |

A model tester who checked this argument noted that the reproduction's second bulk has a new item, so the last option would detect it.
Accepting that case is a choice in favour of the documented retry of an item. In the general case, the information exists only in the client. The Java client, the loader and the hooks never reuse a key for another edit.

## Test

`shared_bulk_key_drops_write.py` expects the refusal.

## Outcome in 0.4.0

The second option was built, from feature level 3. Its error carries the saved result, so a partial resend loses nothing; see [key-ambiguity.md](../key-ambiguity.md).
An identical bulk remains a retry.

At first, such an item did not count as saved, so `refresh` skipped its shard, and searches missed the write in three of three trials.
`DocumentApiIT.aPartialResendRefreshesTheItemsThatWereSavedEarlier` tests the correction.
