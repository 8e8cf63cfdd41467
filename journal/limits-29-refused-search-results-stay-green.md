# limits-29: refused search results stay green

Found by a model tester, on real processes; see [its findings](findings/last-fixes-restores.md).

- **Symptom.** Uploads hold over half of the request memory: searches get 429 for their results, but health stays green.
- **Cause.** A search counts as a success before its response is rendered.
- **Fix.** None yet.
- **Test.** `limits/refused_search_results_stay_green.py` is expected to fail.
