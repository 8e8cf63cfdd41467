# search-50: a saved query with the format `YYYY` differs between replicas

A model tester found this regression of the fix of J22. A saved query is indexed with its bounds, so during an upgrade each replica stored the reading of its own release, and kept it.

An index with a `percolator` field now keeps the earlier reading until its `analysis_version` is 3, which needs feature level 4. Other indices store no bound, so they differ only while nodes of
0.4.0 run. The test is `LoneWeekYearTest.indexWithSavedQueriesKeepsTheReadingOfItsVersion`.

**Cost.** Such an index reads `YYYY` as the week-based year until a rollover to version 3.
