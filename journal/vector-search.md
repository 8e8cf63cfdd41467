# Vector and hybrid search

The goal was recall@10 of 0.95 on 5 million clustered vectors of 256 dimensions, beside edits, at twice the searches per CPU second of a peer. The OpenSearch build of the
comparison has no k-NN plugin, so the peer is plain Lucene 10.6 with the same quantised format, memory-mapped files and one search per shard. For the same reason, no
test compares these queries with OpenSearch; their forms and scores follow its documentation.

`experiments/vector-search-cpu.sh` generates the data, applies skewed price edits, and checks each page against an exact search. `low_rank` vectors vary mostly in 24 directions
around each of 1,000 centers, and `isotropic` ones in all 256. Both are synthetic; no real embeddings were tried. Figures in the sections on design are single runs of thread CPU
time on an overloaded machine.

## Results

Five million vectors have not been measured. On 2 million, an unfiltered search just reaches twice the peer's rate; on 100,000 it does not.

These are searches per CPU second of the query phase, with 8 shards of `low_rank` vectors, on an otherwise idle machine with 32 AMD EPYC cores. The engines ran alternately, with
new queries each time, and each at its first `ef_search` with a recall of 0.95. Batches of 500 edits and a refresh alternate with the searches; their time and that of merges is not
counted. One run of each engine on 2 million exceeded a limit of 90 s and gave no figures.

| Vectors | Filter matches | Cedarline | Plain Lucene |
|---|---|---|---|
| 100,000 | All | 1,061, 1,017, 915 | 552, 729, 517 |
| | 1/2 | 805, 888, 905 | 419, 541, 335 |
| | 1/10 | 628, 584, 771 | 184, 216, 196 |
| | 1/100 | 3,089, 2,330, 2,989 | 815, 761, 638 |
| 2 million | All | 620, 665 | 298, 294 |
| | 1/2 | 552, 589 | 294, 284 |
| | 1/10 | 362, 354 | 167, 145 |
| | 1/100 | 323, 311 | 51, 49 |

- The steps of `ef_search` favor Cedarline. Without a filter on 2 million, the peer had 364 and 379 at a recall of 0.94. On 100,000, and with the two selective filters, its lowest step already had 0.99.
- An `ef_search` of 100, the first default, had a recall of 0.959 in one run on 2 million, and 0.937 in the other, which needed 150. That cost 9% of the rate. The default is now 200: recall falls as an
  index grows, so 150 would leave no margin for 5 million. The cost of 200 was not measured; at the same slope, it is about a sixth of the rate at 100.
- An edit took 162 to 175 µs on the indexing thread, against 96 to 133 µs. Only Cedarline's figure includes writing and parsing the JSON, and refreshes this small get no graph in Lucene either.

Through HTTP on a shared machine, one node with 4 shards had a recall of at least 0.992. Its whole process, with edits, merges and an unfinished warm-up of the compiler, answered 46, 107 and 144
unfiltered searches per CPU second on 30,000 vectors, and 166, 179 and 187 on 300,000. There, a filter of 1/10 lies just below the limit for a scan, and had only 42 to 82, so that limit may be too high.
`hybrid` was not timed.

## An edit inserts nothing into a graph

Lucene indexes a whole document again for a new price, and by default links its vector into the graph of the segment that is being buffered.

| Option | Outcome |
|---|---|
| A second index of vectors, written only when they change | Not built. Filters would need a join by id, and splits, copies and repair would each have two indices to keep at one log index. |
| Updates of doc values | Not built. They cover neither points nor terms. |
| Only merges build graphs | Chosen. A flush writes flat vectors. A flushed segment of 1,024 documents that no merge picks is rewritten alone, or a finished load would leave up to a tier of large segments to scan. |

The edited vector is still inserted later, in the background, once for each merge that it passes. That costs more in total than Lucene's default, because a merge of flat segments has
no graph to start from: 1 million vectors were searchable after 37 s and had their graphs after 237 s on three merge threads, against 234 s for the peer on two threads.
Graph building reads its own output at random, so it bypasses `VerifyingDirectory`: damage there can only choose a worse neighbor.

## One search for all segments

Each graph gets a narrow descent. After that, the best node of any graph is expanded until none can enter the node's one set of candidates. Vectors and graphs are resident
columns, because a verified read of a file copies and checksums up to two blocks for each vector. The first byte of each cache line of all new neighbors is read before any is scored.
The gains of residency and of those reads were not measured separately.

The first profile was a surprise: 48% of a search on 100,000 vectors went to quantising the query, because each segment has its own centroid and Lucene searches for the best
interval each time. Using the lowest and highest component instead takes 2 to 3%.

The guess that a shared bound would make wide beams unnecessary was wrong. A narrow descent ends in the wrong cluster, and the bound then stops it from leaving.
These are searches per CPU second at the first `ef_search` that reached a recall of 0.95:

| Beam on upper levels, and on level 0 | 1 million, `low_rank` | 300,000, `isotropic` |
|---|---|---|
| 1, and 4 plus the segment's share of the candidates (chosen) | 773 | 494 |
| 1, and 2 | Recall 0.89 at 200 | Recall 0.82 at 400 |
| 4, and 2 | 479 | Recall 0.90 at 400 |
| 4, and 4 plus the share | 591 | 506 |
| 8, and 4 | 444 | 310 |
| 16, and 8 | 363 | 359 |
| 1, and 12 plus the share | 502 | 473 |
| The peer | 376 at recall 0.94, 295 at 0.98 | 179 at recall 0.99 |

The descents take 79% of what remains, so the cost follows the number of segments. Dot products take 26%, and waiting for memory 24%. Fewer segments in a tier, at the price of
more merging, and a kernel with byte-wide multiplications were not tried.

## Filters

A filter with at most sqrt(32 × candidates × vectors) matches is scanned. Otherwise the traversal tests it only for nodes that are near enough to become candidates, so a
filter such as `status: active` is never listed in full.

The first version fell back to a scan only when a traversal grew long or found too few matches. A test with inner products and matches far from the query then had a recall of 0.07 with a full
page: the traversal ended early, among a few matches that it could reach. Now a node also scans if matches are four times rarer among the tested nodes than overall. Such a search
pays for both, in time linear in its matches. [K17](bugs/K17-recall-with-a-far-filter.md) then applied that ratio to each rank.

## Ranks belong to the coordinator

| Option | Outcome |
|---|---|
| `k` for each shard, as in OpenSearch, or for each node | Totals and facets would change with a split, or with the choice of replicas. |
| Several rankings in one node response | It saves rounds, but changes the messages, the merge, the fetch and both caches. |
| The coordinator searches each ranking, and replaces the clause by ids with scores | Chosen. Sorts, collapse, highlights and aggregations work unchanged. The last round repeats the filters, so that a listing that was sold between the rounds is not returned. |

A lone `knn` needs one round. A `hybrid` of a text query and a `knn` needs four, one after the other. Neither is maintained from the log: a document's rank depends on all others, and the
matcher accepts only the query types that it lists.

## Repeated vectors and exact scores

A zero vector among clustered ones takes over the links between the clusters (discovery-3). These are the documents of 200 that were their own nearest neighbor,
among 12,000 in 100 clusters, with the data of `NeighborRecallTest`. Each is one run.

| A segment is scanned if | Every 20th is zero | In 3 shards | Every 200th | Every 500th |
|---|---|---|---|---|
| Never, as before | 1 | 24 | 73 | |
| 3 of its 8 nearest visited nodes tie | 199 | 191 | 190 | |
| A tie among its 32 nearest leads to 16 linked copies | 199 | 198 | 191 | 186 |
| The same among as many as its beam, and at least 32 (chosen) | 200 | 200 | 200 | 200 |

The first rule would also scan for three relistings of one product. The decision is for each segment, because a good page from other segments says nothing about a blocked one.
With 1 to 12 zero vectors, 181 to 190 were found under the first two rules; so few copies cause no scan under any rule.

Leaving copies out of the graph would avoid the scan. It was not built: searches would need each segment's lists of copies, which is a new stored form, and
merges reuse the graphs that exist. A search that ends among copies therefore takes linear time.

Only 2 × `k` + 4 candidates used to get exact scores, so `ef_search` could not make up for a coarse quantisation (discovery-7). Now all do. Stopping once the observed errors
can no longer change the page would read less, but is another guess. The results at the top of this page predate that change.

Both changes together cost these searches per CPU second, at a recall of at least 0.997 before and after. The command was `experiments/vector-search-cpu.sh node DIRECTORY 50000 4 low_rank 1 200`,
run alternately on 32 otherwise idle AMD EPYC cores. That data has no copies, so the cost of a scan is not included.

| Filter matches | Before | After |
|---|---|---|
| All | 921, 691, 778 | 752, 650, 586 |
| 1/2 | 497, 458, 514 | 464, 476, 423 |
| 1/10 | 1,472, 1,163, 1,436 | 850, 978, 926 |
| 1/100 | 3,832, 3,386, 3,308 | 2,009, 2,401, 2,134 |
