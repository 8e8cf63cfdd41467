# search-100: completion inputs with one analysed form stall a refresh for minutes

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

**Severity:** medium (stall; no loss, no wrong answer). Plain use, no fault. Not new: d1ffc035 and 0.4.0 have it.

**Promise:** B1 (searchable within seconds), L13 (a bulk job fails no search).

**Trigger:** about 50,000 or more inputs in one flush share an analysed form, and their weights descend in write order, as in a file
sorted by popularity. The default analyzer `simple` removes digits, so all part numbers `AB-0001002` become `ab`.
After one bulk of 1,200 documents with 100 inputs each, `_refresh` gets 504 after 30 s and every search of the index gets 503.
The stall lasted about 110 s for 120,000 inputs, and 17 s for 40,000. Equal weights take 1.4 s, random weights 2 to 3 s, and `standard` 1.3 s.

**It also stalls unrelated indices.** Each stalled shard holds one INDEXING thread, and a node has one for each core. With two such shards on a node
with two cores, a write of another index was still unsearchable after 56 s, its searches got 503, and health was red (two runs; 1.5 s with `standard`).

**Cause:** `search/src/main/java/io/cedarline/search/index/CompletionFormat.java:94` passes all postings of a term to Lucene's
`NRTSuggesterBuilder.finishTerm`. A thread dump shows it in `FSTCompiler.add` > `prependOutput`. From memory of Lucene's source: it
gives duplicates a key that grows by a byte for every 255 entries, and each addition can rewrite the outputs of all arcs on that path, which is quadratic.
Why the order of weights matters was measured, not traced. Admission (`CompletionFieldType.estimateCost`) counts inputs linearly. Merges use the same code. 564,000 documents with one such input each, in bulks of 4,000, stalled no refresh beyond 7 s.

**Remedy:** bound the postings of one term, for example with a suffix of one or two hash bytes of the document and the input behind a reserved separator
(prefix lookups still match), or put only a term's best entries in the FST and mark it for `scanPostings`. Say in docs/search-box.md that `simple` removes digits.

- Script: `search/equal_completion_inputs_stall_refresh.py`
- `VIOLATION: 21 s after an acknowledged bulk, _count gets 503: failed to search 1 hash ranges; range [00000000-ffffffff] of index [parts]: node [n0] has no replica within [index.search.max_staleness]`
