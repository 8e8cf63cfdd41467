# discovery-5: the phrase suggester drops a rewritten word

- **Found by:** A tester, which is a model.
- **How it showed:** With `tv => television`, `tv stnad` was corrected to `stand`.
- **Cause:** Every token of the type `SYNONYM` was skipped, also where the rule had removed the typed word.
- **Fix:** `SynonymSelector` keeps the first path of synonyms wherever no typed word covers their text. OpenSearch keeps the first token of each position, which mixes the paths of a graph.
- **Test:** `SpellingReaderTest` and `search/phrase_suggester_drops_rewritten_word.py`.
- **Cost:** None.
