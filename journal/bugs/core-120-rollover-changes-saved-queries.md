# core-120: a rollover of search synonyms makes a `percolate` task delete other saved searches

A model tester found it, partly as a regression of the fix of core-97. Search analysis did not count as a change of indexing, but a rollover compiles saved queries again with it.
A running task then deleted 125 saved searches that had not matched.

If a task reads a `percolator` field, any change of the analysis or the mappings by a rollover now gets the 409. The test is `IndexedFieldsTest.searchAnalysisCountsForSavedQueries`.
