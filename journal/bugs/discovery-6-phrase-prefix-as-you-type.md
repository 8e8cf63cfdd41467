# discovery-6: a phrase prefix misses hits of a `search_as_you_type` field

- **Found by:** A tester, which is a model.
- **How it showed:** `leather s` did not find `leather sofa` once 50 other terms began with `s`.
- **Cause:** The query expanded its last word as in a text field. A case-insensitive `prefix` ignored `._index_prefix` too, and so found no two words.
- **Fix:** The phrase runs on `._index_prefix` alone, where "leather " is a term at the word's position. OpenSearch's form, spans over two fields, was not built, because the resident search has no masked spans. The highlighter translates the phrase back to the field, so the words stay highlighted. As in OpenSearch, one word, `slop` and gaps still expand. So does a word of 20 characters, which has no such term.
- **Test:** `SearchAsYouTypeTest` compares 600 random phrases with unlimited expansions. `search/phrase_prefix_misses_search_as_you_type_hits.py`.
- **Cost:** The prefix field has no norms, so these phrases no longer prefer short values, as in OpenSearch.
