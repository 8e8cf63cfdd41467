# search-41: a completion context from a keyword with a normalizer misses the spelling that its document has

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The document and the suggestion both have `Furniture`, and no option is found. OpenSearch was not run, and may do the same.
- **Cause.** From `analysis_version` 3, contexts were normalized at indexing but not in a suggestion.
- **Fix.** A suggestion looks for the normalized value too. It keeps the value as sent, because the `contexts` inside a completion value are indexed unchanged.
- **Test.** `CompletionTest.aContextIsNormalizedFromAnalysisVersion3` and `search/context_misses_value_of_its_document.py`.
- **Cost.** A second lookup for each context that the normalizer changes.
