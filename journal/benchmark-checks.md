# How the benchmark knows that its answers are right

A figure counts only without a wrong answer, at tens of millions of edits and listings, for a driver
that must stay small beside the servers. The options below were weighed by reasoning; only the chosen
ones were built and measured.

## Feeds

| Option | Memory | Verdict |
|---|---|---|
| Keep events and acknowledgements | About 3 KB an edit | Too large. |
| Sum a hash of each side | Constant | Cannot check order, or name the edit. |
| Last version per listing and feed | 400 MB at 25 million listings | Cannot check content, and events can arrive before their acknowledgements. |
| Columns by edit ordinal, and a replay at the end | 56 bytes an edit | Chosen. |

The idempotency key encodes the ordinal, and the workload is a pure function, so nothing of an edit's
content is stored. The replay computes the document that each event must carry. It takes the order from
acknowledged versions rather than from a feed, so the same code checks OpenSearch, which has none.

With four feeds read live, the driver used 1.9 cores at 74,000 edits/s, 2.2 at 26,000 single edits/s and
0.9 at 6,800 searches/s. The generator's output was compared with the workload's reference definition:
20,000 each of listings, edits and searches were identical byte for byte.

## Relevance

BM25 statistics include deleted documents until a merge, differ between replicas, and are per shard in
OpenSearch but per node in Cedarline. The model cannot know the scores.

- A tolerance on scores is unsound: a busy listing leaves thousands of deleted versions of a rare term.
- Asking the server for the scores of the model's candidates may reach another replica.
- Dominance (no longer, and no fewer occurrences) is sound only within a shard, and would not notice a
  whole shard missing from the top hits.

So dominance within a shard is combined with a lower bound across shards, which assumes the worst shard
and that every superseded version still counts. The bound is tight in `slice`, where under 1% of the
versions are superseded, and loose in `edits`. After a split a child's statistics include its sibling's
documents, so the bound is not applied. Neither check raised a false alarm in the 6,000 searches of the
twelve baseline runs, half of them on OpenSearch. `SearchSampleTest` and `CatalogReplayTest` plant each
kind of defect.

## Measuring

- Polling for searchability costs server CPU, so it is off in the phases that give CPU figures.
- With a warm-up of 3 s on a busy machine, OpenSearch appeared to need 14 ms of CPU for a single edit;
  with 25 s on an idle one, 2.1 ms. The default is 30 s.
- Expiry runs for real. The model accepts the absence of a listing only if it was due.

## Four workloads, one checker

A routine per search kind would not scale to 29 kinds. A search is now a value (text, filters, sort, facets), from
which the request is rendered and the expected answer computed. The marketplace's first 20,000 listings, edits and
searches have the same SHA-256 before and after.

The first checker kept the distinct shapes of all omitted titles. An OR query over long descriptions has too many,
so there are now two passes: statistics and the returned listings first, then each match is compared as it arrives.
The searches' terms are inverted, so a listing costs only the searches whose terms it has. On 8 cores both passes
take 6 to 9 s for 2 million marketplace listings, and 14 s for 500,000 long ones.

Dominance does not hold across fields, so each returned score must also lie under an upper bound. Without it, a server
could pass with poor hits and inflated scores.

The marketplace's words are consonant-vowel syllables, nearly all of which exist, so a typo would have thousands of
neighbours and the limit of 50 expansions would decide every answer. `fulltext` has its own sparse vocabulary.

One wrong guess: that each fuzzy term is scored independently. At 100,000 listings all workloads matched on both
engines. At 500,000, each engine had one score in 500 searches about 2% under the bound. In both searches one token
was near two terms of the query. That fits Lucene merging equal clauses and keeping the blended document frequency
of only one, and the bound now allows either. Both seeds then passed, and so did 5,000 searches of each workload
on each engine at 200,000 listings.

## Continuing on one load

| Option | Verdict |
|---|---|
| Check only the listings that this run edited | A search's expected answer needs every listing. |
| Read the index back as the next run's starting point | The server would define the truth, and a lost edit would be forgiven. |
| Keep the answers to all edits, and replay from the first | Chosen: 16 bytes an edit. |

The file is removed while a run is in progress, because a killed run leaves edits that it does not record.

## The order of phases

The cost of edits is subtracted from that of searches, and was measured first in each round. After a warm-up of 15 s
on 8 saturated cores, that phase kept 3.85 cores busy; a later one with the same edits and 1,400 searches a second
kept 3.71. The left-over work, presumably compilation, was subtracted too, so a faceted search appeared to cost
less in total (2,972 µs) than its query phase alone (3,488). The phase now ends the round, and the figure without any
subtraction is reported beside it.

## The driver's cost

Against a server that returns one fixed response of 24 hits, with four threads on 8 cores:

| | Searches/s | CPU for each |
|---|---|---|
| Binding the whole response | 74,000 to 88,000 | 45 to 55 µs |
| Stopping after `timed_out` and `_shards` | 103,000 to 120,000 | 33 to 39 µs |

Skipping the hits had taken 42% of the Java samples. Generating and rendering the search took 20%, so caching
rendered searches was not tried.
