# writes-2: a bulk of updates with `_source` exhausted the coordinator's heap

**Found by** a model tester of writes, on real processes of 596f9e9.

**Symptom.** A bulk of 300 KB that returned 6,000 documents of 50 KB stopped its coordinator, and its retry the next one.

**Cause.** Each shard returned up to 8 MiB, and nothing bounded the sum over shards or requests.

**First fix, since replaced.** Before it sends a shard's items, `ReturnedSources` asks for the sizes of the documents, with gets that have no allowance.
It reserves them and the updates' bodies in the budget that `_mget` uses. Without room, those items get a 413 or 429, and are not applied.

| Option that was not built | Why |
|---|---|
| Reserve when the answer arrives | The write is saved by then, so it can get neither a refusal nor its source. |
| Reserve the 12 MiB that a shard can return | Small bulks over many shards would be refused. |
| Send an allowance with the write | It changes the protocol, and would hold only from feature level 2. |

**Test.** `WriteMemoryTest.updatesWhoseSourcesDoNotFitTheResponseAreNotApplied`.

**Cost.** Such a bulk reads each document once more, in one more round trip. Other writes are unchanged.

**Why it was replaced.** The reservation is too low if documents grow between the two steps, or if a retry's stored sources are larger than
the current documents or come from a former write index. The limit of each shard still applies.
It was also too high for repeated updates and for new keys. Patches for [limits-14](limits-14-source-estimate.md) and
[retries-1](retries-1-former-index-lookup-exhausts-heap.md) left remainders, and the second caused [cluster-6](cluster-6-former-index-sizes-refuse-new-updates.md).

## Fix: an allowance with each request

Only a shard knows what a write returns, so the coordinator no longer estimates.

1. A batch with such an update, and every lookup, carries the bytes that the coordinator has reserved for it: at first none.
2. The shard evaluates a document's mutations. If their sources exceed the allowance, it discards their records and answers `Deferred` with the exact sizes.
   Documents are deferred whole, because a client that resent only the later items of an id would change their occurrence numbers.
3. The coordinator reserves those bytes and sends the document's items again. A document that has grown meanwhile gets twice its size.
4. Without memory, a new write gets the 413 or 429. A stored outcome gets the 429 if other requests hold the memory. If it can never fit, or an unanswered
   attempt of this request may have saved it, it is returned without `get`.

Saving first and fetching the sources afterwards was rejected on paper: a first attempt could then be saved without its `get`.

**Tests.** `WriteMemoryTest`. Its keyed bulks now model busy memory with a 429; they used a 413, which the estimate turned into a 429. Their assertions are
unchanged, one limit fell from 1,500,000 to 140,000 bytes, and a new test covers the 413.

**Cost.** Such a bulk takes two round trips, and its leader evaluates it twice. It needs two new requests, so at feature level 1 nothing is reserved, as in 0.2.0.
