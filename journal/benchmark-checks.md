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
