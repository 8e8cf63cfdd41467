# limits-14: the estimate of returned sources refused small bulks and saved items

**Found by** a model tester of inputs and limits, on a real node. A regression of writes-2's fix.

**Symptom.** The keyed retry of a saved bulk of 0.8 MB got 413 for 1,000 items. An idle node answered other bulks with 429 each time.

**Cause.** The estimate is an upper bound that is quadratic in the updates of one document. The estimates of all shards were held
together until the response, and a refusal preceded any lookup of the key.

**First fix.** A shard whose estimate does not fit waits for the request's other shards, and reuses what they did not return. An upsert's
body counts once. An item with a client's key gets 429 from the estimate, never 413.

**Tests.** `shardsReuseTheSurplusOfEarlierEstimates` and `retryOfSavedItemsWithoutMemoryGetsARetryableRefusal` in `WriteMemoryTest`.

**Cost.** Such a bulk reaches its shards in several rounds.

**Its remainder.** If the body, the returned sources and one shard's estimate of at most 12 MiB exceed 1/16 of the heap, every
identical retry gets 429 for some items. The client has to send fewer at once.

**Fix.** The estimate is replaced by [an allowance](writes-2-returned-sources.md#fix-an-allowance-with-each-request). The first test above is now `repeatedUpdatesOfADocumentReserveOnlyWhatTheyReturn`, with a tenth of the memory.
