# K10 to K13: unexplained differences in phrase prefixes, scores and facets

A model collected these from earlier measurements. None needed a change of the code.

`experiments/trace_differences.py` compared one node with OpenSearch 3.5 on 150,000 `storefront` listings (seed 90417) in four shards, with 100 searches for each figure.
`experiments/trace_row_differences.py` ran on five nodes, with eight shards and three copies.

| Id | Earlier observation | Result | Explanation |
|---|---|---|---|
| K10 | 12 phrase prefixes differed with `max_expansions` 1,000, and 2 from a single shard. | None differs at 1,000. With one shard on each server, none differs at 50 or 1,000. With four shards, 20 differ at 50, and each of their prefixes has at least 1,098 terms. | The limit then applied to a node, and counted deleted terms; [both have been fixed](../expansions-per-shard.md). Where a shard reaches the limit, its terms depend on its documents, and the two systems hash ids differently. |
| K11 | Repeated searches differed in their `terms` counts. | With eight preferences, the hits of all 30 searches were equal, and the facets of all differed. 652 of 2,400 buckets were too low, and none beyond `doc_count_error_upper_bound`. With `shard_size` 50,000, all were exact. | Each node truncates its buckets, and the plans group the shards differently. OpenSearch truncates too, but for each shard, so its inexact counts repeat. |
| K12 | Scores under an epoch differed by up to 0.1% from one merged shard. | With an epoch of the same documents, none differs by over one millionth. After 200 deletions, all differ, by up to 0.35%; after a merge and a new epoch, none does. | The earlier load deleted 200 listings after its epoch had begun. |
| K13 | 8 of 50 brand facets differed. | Against OpenSearch with `shard_size` 50,000, all of Cedarline's default responses are equal, and 31 of OpenSearch's own are not. | OpenSearch truncates the buckets in each shard. |

The earlier runs' data no longer exists, so these runs reproduce the kinds of difference, not the same searches. They did not cover terms near the cutoff of an epoch's table.
