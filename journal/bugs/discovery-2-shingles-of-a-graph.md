# discovery-2: a `search_as_you_type` value is indexed in part

- **Found by:** A tester, which is a model.
- **How it showed:** With `edge_ngram` or `word_delimiter_graph`, a write got 201, but its last words, or another text field, could not be found.
- **Cause:** The bound that lets a short value skip the analysis before the write assumed one shingle for each token. Lucene makes one for each path through the tokens, and fails on too many.
- **Fix:** The bound holds only for an analyzer that emits at most one token at a position. With any other, each value is analyzed before the write, and gets a 400 if it cannot be indexed whole.
- **Test:** `MappedSourceTest.refusesShinglesOfTooManyTokenPaths`. `TokenBoundsTest` checks the classification on 2,000 random analyzers. `search/search_as_you_type_value_is_indexed_in_part.py`.
- **Cost:** Values of such fields are analyzed twice.
