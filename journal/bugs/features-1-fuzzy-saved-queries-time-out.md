# features-1: a few hundred fuzzy saved queries made `percolate` time out

Each saved query was a `match` of two words with `"fuzziness": "AUTO"`, and the request had 200 documents of 50 words, which is the batch size of the alert example.
30 queries took 15 s, and 300 got a 504 after 30 s. OpenSearch 3.5 took 0.3 s and 1.7 s. Without fuzziness, 300 took 0.2 s. These are single runs on four cores of a busy machine.

`LuceneVerifier` searches an index of each document, and Lucene builds a fuzzy term's automata again for each search.

| Option | Outcome |
|---|---|
| Keep the automata for the batch | Not built. Each request would still build them for every fuzzy word. |
| **Compare the document's terms by `EditDistance`** | Built as `SlotSearcher`. Beyond `max_expansions` matches, Lucene still chooses the terms. |
| **Compare each fuzzy term once with the batch's distinct terms** | Built as `FuzzyCandidates`, so that only documents with a near term are searched. |

With both, three successive requests on a new cluster took 2.35 s, 1.19 s and 0.84 s with 300 queries, and OpenSearch took 1.6 s each for the same numbers of matches. One with 4,000 queries took 4.8 s.
The two were not timed separately. Fuzzy words still add nothing to a key, so the time grows with the number of such queries.
A fuzzy query on a keyword with `"index": false`, or with over 64 characters, still builds automata for each document.

`PercolatorTest` bounds the bytes that are allocated for each query and document, which were 1.3 MB, and compares random fuzzy queries with searches.
