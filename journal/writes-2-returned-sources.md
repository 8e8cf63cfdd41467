# writes-2: a bulk of updates with `_source` exhausted the coordinator's heap

**Found by** a model tester of writes, on real processes of 596f9e9.

**Symptom.** A bulk of 300 KB that returned 6,000 documents of 50 KB stopped its coordinator, and its retry the next one.

**Cause.** Each shard returned up to 8 MiB, and nothing bounded the sum over shards or requests.

**Fix.** Before it sends a shard's items, `ReturnedSources` asks for the sizes of the documents, with gets that have no allowance.
It reserves them and the updates' bodies in the budget that `_mget` uses. Without room, those items get a 413 or 429, and are not applied.

| Option that was not built | Why |
|---|---|
| Reserve when the answer arrives | The write is saved by then, so it can get neither a refusal nor its source. |
| Reserve the 12 MiB that a shard can return | Small bulks over many shards would be refused. |
| Send an allowance with the write | It changes the protocol, and would hold only from feature level 2. |

**Test.** `WriteMemoryTest.updatesWhoseSourcesDoNotFitTheResponseAreNotApplied`.

**Cost.** Such a bulk reads each document once more, in one more round trip. Other writes are unchanged.

**Not covered.** The reservation is too low if documents grow between the two steps, or if a retry's stored sources are larger than
the current documents or come from a former write index. The limit of each shard still applies.
