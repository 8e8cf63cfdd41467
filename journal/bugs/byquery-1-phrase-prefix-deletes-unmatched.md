# byquery-1: `_delete_by_query` with a phrase prefix deleted documents that did not match

A model tester found it: a task reported 15,000 matches and deleted all 30,000 documents.

- **Cause.** Each page expanded the prefix again, and the deletions made room for further terms.
- **Fix.** The plan [pins the expansions](../by-query-pins.md) of fuzzy terms and phrase prefixes. Below feature level 4 such a query gets a 400, and a stored task with one ends.
- **Test.** `ByQueryBoundsTest.laterTermsDoNotDisplaceTheExpansions`, `UpgradeFromFourthReleaseIT` and `delete_by_query_deletes_unmatched_documents.py`.
- **Cost.** One more search at the start.
