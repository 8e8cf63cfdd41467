# K17: `knn` has a low recall if its filter excludes the query's neighborhood

Fixed. A model's review named the risk, and a model reproduced it with `search/far_filter_lowers_knn_recall.py`.

60,000 vectors form clusters in one segment, and the filter passes half of the clusters. Each figure is the mean recall of 40 searches with `k` 10, in one run.

| Space | Dimensions | Clusters | Query from a passing cluster | From an excluded one |
|---|---|---|---|---|
| `l2` | 32 | 20, 200 and 1,000 | 0.997 or more | 0.995 or more |
| `innerproduct` | 64 | 200 | 1.0 | 0.67 |
| `innerproduct` | 64 | 20 | 0.985 | 0.27 |

**Cause.** `NeighborSearch.areMatchesElsewhere` scanned only if matches were four times rarer among the tested nodes than overall.
A traversal that leaves the excluded cluster for any passing one then tested enough matches, and ended there.

**Fix.** `MatchDensity` applies the ratio to each rank. A node scans if the tested nodes down to its j-th best match would hold more than 4j + 32 matches at the filter's overall share.

The table has the recall, and in parentheses how many of 60 searches scanned: 64 dimensions, `ef_search` 100, queries from excluded clusters, one run in one process.

| Space | Clusters | Before | Margin 8 | Margin 16 | Margin 32 (chosen) |
|---|---|---|---|---|---|
| `innerproduct` | 20 | 0.315 (7) | 1.0 (60) | 1.0 (60) | 1.0 (60) |
| `innerproduct` | 200 | 0.712 (0) | 1.0 (60) | 1.0 (60) | 1.0 (60) |
| `innerproduct` | 1,000 | 0.978 (0) | 1.0 (60) | 1.0 (60) | 0.985 (14) |
| `innerproduct` | 4,000 | 0.993 (0) | 0.995 (14) | 0.993 (2) | 0.993 (0) |
| `l2` | 200 | 0.955 (0) | 1.0 (60) | 1.0 (60) | 1.0 (60) |
| `l2` | 1,000 | 0.992 (0) | 1.0 (60) | 1.0 (60) | 0.995 (13) |

No search from a passing cluster, and none with a random filter, scanned under any rule. The first guess, a margin of 8 or 16, scans where the graph is good enough.
The rule applies to every space, because `l2` also lost neighbors at 64 dimensions.

**Cost.** Those searches take time linear in their matches: about 3 ms instead of 2 ms for 30,000 matches. Larger indices were not measured. Deleted vectors count as excluded, so more than 36 of them
before the nearest live one also cause a scan.

**Test.** `FilteredRecallTest` found 148 of 200 neighbors without the fix, and requires 190.
