# suspects-1: a search of several rounds answers 200 with no hits when its alias moves

- **Found by:** A tester, which is a model.
- **How it showed:** 60 alias switches gave 132 wrong `knn` and `hybrid` responses among 3,867, 41 of them empty.
- **Cause:** Each round resolved the names, the generation, the synonyms and the epoch again. Scores are kept by index name, so the last round found none.
- **Fix:** `RequestScope` keeps what the first round read; see [one-state-per-request.md](../one-state-per-request.md).
- **Test:** `SearchRoundsTest` and `search/alias_switch_empties_search_of_several_rounds.py`, in which 63 switches then gave 6,586 right responses and no error.
- **Cost:** A rollover, a deletion or a change of search analysis repeats the earlier rounds.
