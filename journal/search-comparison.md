# Comparing searches with OpenSearch

## Problem

The unit tests compare the executor with an evaluator written from the same understanding of the query language, and they passed on their first run. That says little about whether the understanding is right. `OpenSearchComparisonIT` asks OpenSearch 3.5.0 instead.

Scores are comparable only if the term statistics are. The peer therefore has one shard, each of our nodes holds every shard, and nothing is deleted. Every third index has no replicas, which exercises the merge across nodes and leaves out the scored searches.

The first run had 112 differences in four indices. The last had none in 48 indices, over 19,000 searches.

## Our bugs

| Symptom | Cause |
|---|---|
| A `term` on a keyword scored by BM25; the peer scores 1 | OpenSearch 3.5 makes it a constant score. We had assumed the older behaviour. |
| A `term` on a boolean scored 1; the peer uses BM25, also for `terms` with one distinct value | The opposite wrong guess. |
| A bounding box with geohash corners matched 0 documents instead of 29 | Both corners used the cell's south-west point. |
| `score_mode: avg` cancelled the weight of a sole function | The peer does not combine a sole function without a filter. |
| Empty `date_histogram` buckets were off by one with `offset` | The peer rounds `extended_bounds` before it applies the offset. |
| `terms` with `min_doc_count: 0` was empty under an empty bucket | Empty buckets did not report their children. |
| Sorting by the sum of floats broke ties differently | The peer rounds the sum to a float. |
| A value of the wrong type was an `illegal_argument_exception` | It is a `query_shard_exception`. |
| `max_score` was 3.187 while a hit scored 3.269 | See below. |

The last one is in Lucene 10.6. A phrase with several alternatives at one position, from n-grams or synonyms, scores a match once for each alternative that the document has there. When Lucene skips by score, it appears to bound that frequency by the rarest position's, and drops documents that belong in the top k. A 20-document test reproduces it without the peer. Such phrases now run without skipping, and `skippingByScoreLosesNoHit` compares skipping with exhaustive scoring for the other queries. A faster executor must not copy that bound.

## Differences that the test avoids

The generator avoids the deliberate differences in docs/compatibility.md, and these cases where the peer's answer contradicts itself or the data. The causes are inferred from the symptoms, and from the differences disappearing under the workaround.

| The peer | Workaround in the test |
|---|---|
| Returns a total for `exists` that omits documents whose text is only stop words, although they are among its hits. | Every text has a word that is indexed. |
| Returns other top hits when it sorts by a sum or a `scaled_float` and may skip. | Its requests get `min_score: 0`. |
| Returns no second page when the remaining documents lack the sort field and the total is not tracked. | Second pages track the total. |
| Applies a histogram's `offset` to only the first bucket inside an empty parent bucket. | No nested `offset` with `extended_bounds`. |
| Returned no buckets for a histogram whose only child was on an unmapped field. | Unmapped fields are compared at the top level only. |
| Answers 500 to some sorts by a sum. | A 500 of the peer is not compared. |

A wrong guess on the way: the first `exists` symptom showed up as an unbounded `range`, and was "fixed" by making that a term range. The next run showed that the hits had been right and only the peer's total was wrong, so the change was reverted.
