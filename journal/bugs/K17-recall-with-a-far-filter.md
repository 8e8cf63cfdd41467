# K17: `knn` has a low recall if its filter excludes the query's neighborhood

Open; no fix was tried. A model's review named the risk, and a model reproduced it with `search/far_filter_lowers_knn_recall.py`, which is expected to fail.

60,000 vectors form clusters in one segment, and the filter passes half of the clusters. Each figure is the mean recall of 40 searches with `k` 10, in one run.

| Space | Dimensions | Clusters | Query from a passing cluster | From an excluded one |
|---|---|---|---|---|
| `l2` | 32 | 20, 200 and 1,000 | 0.997 or more | 0.995 or more |
| `innerproduct` | 64 | 200 | 1.0 | 0.67 |
| `innerproduct` | 64 | 20 | 0.985 | 0.27 |

**Likely cause**, read in the code. `NeighborSearch.areMatchesElsewhere` scans only if matches are four times rarer among the tested nodes than overall.
A traversal that leaves the excluded cluster for any passing one then tests enough matches, and ends there.

**Untried option.** Scan if the best tested nodes all fail the filter. Such searches would take time linear in their matches.
