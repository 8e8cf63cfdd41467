# limits-29: refused search results stay green

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** Uploads hold over half of the request memory: searches get 429 for their results, but health stays green.
- **Cause.** `SearchService` reserved the memory of the results before it began to count the outcome, so that refusal was not counted.
  A search whose rendering was refused had already counted as a success.
- **Wrong guess.** Only the rendering was suspected. With that fixed alone, the script still showed green.
- **Fix.** The reservation is part of the counted search, and a refused rendering replaces its success with a failure.
- **Tests.** `HealthTest.searchesWithoutMemoryForTheirResultsAreRed`, `health/refused_search_results_stay_green.py`.
- **Cost.** No change of a message.
- **Limit.** Only one success is revoked. The searches of collapsed groups and earlier rounds of an aggregation still count as successes.
