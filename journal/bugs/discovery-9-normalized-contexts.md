# discovery-9: a completion context ignores its keyword's normalizer

- **Found by:** A tester, which is a model.
- **How it showed:** A document with `Home` in a lowercased keyword had no option for the context `home`.
- **Cause:** The context came from the source.
- **Fix:** It is normalized from `analysis_version` 3, which new indices get at feature level 4. Changing existing indices would break programs that send `Home`, and a rebuilt replica would answer differently from its peers. Normalizing at search time would have to visit every distinct context.
- **Test:** `CompletionTest.aContextIsNormalizedFromAnalysisVersion3`, `AnalysisVersionTest` and `search/completion_context_ignores_normalizer.py`.
- **Cost:** An existing index needs a rollover to version 3.
