# L16: a document that is edited between the rounds of `knn` or `hybrid` has its earlier score

- **Found by:** A model that reviewed the documented limits.
- **How it showed:** While one document alternated between two vectors, 146 of 3,017 `hybrid` hits had the source of one version and the score of the other.
- **Cause:** The last round takes ids with scores from the rankings, but reads later views.
- **Fix, for `knn`:** From feature level 4, the last round carries the query's vector, and scores each neighbor by the floats that it has then. One that has lost its vector no longer matches. None of 4,840 hits was wrong.
- **Test:** `NeighborSearchTest.lastRoundScoresTheVectorThatADocumentHasNow`, and the control of `search/edited_document_keeps_hybrid_score.py`.
- **Cost:** The last round reads `k` vectors and carries one. It was not measured.

## `hybrid`

Its score is a function of ranks in all shards, which no node can compute again. These options were compared by reading, and the last was built:

| Option | Objection |
|---|---|
| A point in time for every such search | It cannot hedge or fail over, bypasses the result cache, and a node holds 300. A paused node would stall searches that are right today. |
| Compare the sequence numbers of the page with those of the rankings, and repeat on a difference | The rankings would fetch 100 documents each. Replicas and cached results differ by up to two seconds, so a search for a frequently edited document never ends, although a new price changes no rank. |
| The same, with a point in time for the repetition | It ends, but can get a 429 or 503 where the answer was almost always right, and does not cover `top_hits` or inner hits. |
| A node scores the edited document again, and finds its rank among the ranking's scores | Without an epoch, scores differ between rows and drift with writes, so an edit of the price would move a document among its ties. |
| Leave out edited documents | A hit would be missing after any edit. |
| Lease the first round's views, as a fetch does, and start again if a node fails | It needs a new query message, one plan for all rounds, and no cache for them. |

- **Fix:** From feature level 4, each node leases the views of the first round and returns their keys. Later rounds go to the same nodes with those keys. Where a query would fail over or be hedged,
  or if a lease has expired, the request starts again and prefers other nodes. A lease lasts 3 s plus twice the age of the request, so a slow search does not restart for ever.
  Leasing for the whole `timeout` would instead keep 30 views of every edited shard open. Leases are now by reader and range, because the children of a split share a reader.
- **Test:** `RequestViewsTest`, whose seven cases fail without the fix, and `search/edited_document_keeps_hybrid_score.py`: none of 1,327 hits was wrong.
- **Cost:** The rounds of a `hybrid` search use no result cache, and a fault repeats all of them. It was not measured. `knn` keeps its own fix, because that keeps the cache.

## Below feature level 4

The bug remains there, because release 0.4.0 cannot read what the fix sends. `search/edited_document_keeps_hybrid_score_at_level_3.py` is expected to fail: 306 of 2,709 hits had the score of another version.
