# search-41: a completion context from a keyword with a normalizer misses the spelling that its document has

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The document and the suggestion both have `Furniture`, and no option is found. OpenSearch was not run, and may do the same.
- **Cause**, read in the code. Since 0fb5168d, `DocumentFields.computeContexts` normalises contexts, but only at indexing.
- **Fix.** None was tried.
- **Test.** `search/context_misses_value_of_its_document.py` is expected to fail.
