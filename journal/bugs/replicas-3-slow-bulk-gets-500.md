# replicas-3: a slow bulk got 500 for items that were saved

A model tester sent an idle node one keyless bulk of 2,000 documents with 100 completion inputs each. All items got 500, and 1,744 were saved.

## Cause

A coordinator gives up an attempt after 3 s, and every later refusal is then uncertain. The leader answered within 2 s only while its indexing window
was closed, and each slow analysis restarted that time. It also refused a resend without a look at the stored outcomes.

## Fix

| Option | Verdict |
|---|---|
| Never give up an attempt on a leader that answers probes | A lost message would cost the whole timeout, and the leader could still be working at its end. |
| Keep all attempts open, and merge their answers | Exact, but it doubles the leader's queue and complicates every call. |
| Have the leader answer within 2 s, whatever delays it | Built first. `PrefetchTest` showed it cutting quick bulks that had only waited behind others. |
| The same, only for a request that needs analysis (chosen) | The coordinator already resends the rest. |

Once a request has logged one entry, the leader refuses the rest if another analysis like the last would end after 2 s. If an attempt is lost all the
same, `UnknownOutcomeFinder` reads the stored outcomes before the response, so saved items get their result. An item without one stays unknown.

## Tests and cost

`IndexingDelayTest.bulkThatOutlastsAnAttemptGetsDefiniteOutcomes` and `itemsThatAnUnansweredAttemptHasSavedGetTheirOutcome` run in virtual time.

The rest of a slow bulk is sent again every 2 s. A bulk that one shard needs 7 to 10 s to analyze gets 429 for its last items, where it could succeed before.
