# cache-7: maintained results took over four times the cache's memory

Found by a model tester of the result cache, on real processes.

- **Symptom.** Searches with 900 terms each took 175 MiB while the cache reported its limit of 39 MiB.
- **Cause.** `QueryMatcher` creates a list of about 180 bytes for each distinct term, which no weight included.
- **Fix.** A result's weight includes a list for each of its terms. The same omission is corrected for a sort that the search creates, and for a new
  result's log indexes until the stream passes them. A sort refers to its last document only weakly.
- **Tests.** `MaintainedResultsTest.weightOfAResultIncludesTheListsOfItsTerms`. The script now measures 41 MiB of added heap for a limit of 39 MiB.
  With a distinct `_geo_distance` sort in each search, it measured 29 MiB.
- **Cost.** A list that results share counts for each, about 200 bytes for an ordinary search, so the cache holds somewhat fewer.
