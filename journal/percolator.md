# Saved queries as keys of the term dictionary

## Problem

Ten million saved searches must meet 4,500 new listings a second on 16 cores, which leaves 3.5 ms of CPU time for a listing.
Parsing and compiling one saved query takes about 10 µs, so that can be done for hits, but not for candidates.

## Where the queries live

| Option | Estimate | Outcome |
|---|---|---|
| `QueryMatcher`, as the result cache uses it | About 400 bytes of heap for each query, or 4 GB, rebuilt after every restart | Not built |
| Index each required term alone, and count the matching terms of each query | A filter that all queries share, such as `status: active`, has a posting for each | Not built |
| **Index the sorted hashes of all required terms as one term, followed by the compiled `Condition`** | No heap for queries, and no statistics to choose a rare term. Equal queries share a term. | Built |

The compiler, the conditions and the analysed document are those of the result cache. What a condition leaves unknown, such as a phrase, Lucene
decides on an index of that one document. An index of the whole batch would let other documents use up `max_expansions`.

## Finding the keys

`experiments/saved-search-rate.sh`: one node with a million synthetic searches in four shards, batches of 100 listings, and five matches for each listing. The node and its driver
shared four cores of a busy machine. The figures are three successive rounds of one run for each design, and every answer was checked.

| Design | Listings per CPU second |
|---|---|
| Walk the dictionary as a trie, and seek past a branch after six rejected terms (81447e4d) | 510; 567; 603 |
| **Enumerate each document's subsets through a Bloom filter of key prefixes, and add grid cells to the keys of areas** | 2,154; 2,453; 2,625 |

The first design spent 78% of its time in the traversal. The guess that a batch would amortise the seeks was wrong: most of them decompressed a block of 2 KB to learn that a
key does not exist, and 40 of a listing's 55 terms were in a field that no query names. The filter and the cells were not timed apart. The cells can account for
little at this size, because decoding and evaluating candidates took only 7% before them.

Now a third of the time probes filters, 14% reads terms, 16% analyses the batch (once for the query and once for the fetch), and 17% renders hits. If the enumeration would
cost more than reading the whole segment, it is abandoned for that. This also bounds the work for a long document, whose false positives would multiply at each depth.

## What was wrong at first

Both bugs lost matches, and the comparison with OpenSearch found both. A saved query is compiled without documents, and is not rewritten.

- `cross_fields` drops a term that no document has, and so dropped all.
- `terms` on a field with only doc values is a `TermInSetQuery` until it is rewritten, and was taken for a query on indexed terms.

## Not done

- Hits score 1. OpenSearch's scores would need every query's JSON in the index.
- The first search of a segment builds its filter, in one pass over its terms. The filters are outside the memory budgets.
- Prefixes, fuzzy words and `nested` clauses add nothing to a key.

## Against OpenSearch

The same script, on commit e0a0d717. Server and driver shared four cores of a busy machine, partly with a build. Each cell is three successive rounds of one run, after one for warm-up,
in listings per CPU second. The engines ran one after the other, and not alternately. Every answer was checked.

| Saved searches | Matches for each listing | Cedarline, batches of 100 | OpenSearch 3.5, single listings |
|---|---|---|---|
| 100,000 | 0.5 | 6,185; 6,475; 7,302 | 36; 37; 38 |
| 1 million | 5 | 2,141; 2,448; 2,499 | 5.3; 5.5; 5.4 |
| 5 million | 25 | 607; 545; 894 | Not run |

- On 100,000, Cedarline had 596, 1,494 and 1,622 with single listings, and OpenSearch 52, 58 and 54 with batches of 20.
- Every generated search filters on `status: active`. That probably costs OpenSearch much, because it counts the matching terms of each query. A set without a shared term was not tried.
- Saving is slower: a million searches took 163 CPU seconds, against 68.
- The peer's percolator misses matches of `match_phrase_prefix` and of `terms` on an `ip` field. The comparison therefore also checks each saved query against an ordinary search of the peer.

## Ten million searches

Commit 5f7b4971, on an otherwise idle virtual machine with 32 AMD EPYC cores: 16 for the node, with 48 GB, and 16 for the driver. Sixteen closed-loop clients sent batches of 100 listings,
which matched 50 to 51 searches each. Each run had a new node and the same seed, and rounds of 10 s. Every answer was checked.

```sh
taskset -c 16-31 experiments/saved-search-rate.sh cedarline 9200 0-15 48 10000000 100 16 10 1
```

| Run | Saving, s (CPU s) | Listings/s in the warm-up | In the next three rounds | Per CPU second in those |
|---|---|---|---|---|
| 1 | 82 (1,231) | 1,129 | 3,883; 4,860; 4,918 | 342; 352; 353 |
| 2 | 64 (980) | 1,660 | 4,564; 5,770; 5,779 | 361; 417; 408 |
| 3 | 62 (955) | 1,533 | 4,606; 5,435; 5,784 | 365; 383; 416 |

**The goal of 4,500 listings a second was met in eight of nine rounds, with a median of 4,918.** That is the saturated rate, so it leaves little slack, and the first 10 s after the load reach
only about a third of the goal. Single listings, latency, and saving searches meanwhile were not measured at this size.
