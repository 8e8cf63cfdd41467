# search-14: `match_bool_prefix` lost its prefix if the last word had several analyses

**Found by** a model tester of the clients. Under `word_delimiter_graph` with `preserve_original`, `wi-f` did not find `wi-fi`; OpenSearch 3.5 does.

**Cause.** `TextQueryBuilder` replaced only a last clause that is a single term.

**Fix.** If the last clause is a set of paths, the last word of each becomes a prefix. That includes synonyms of several words.

**Test.** `QueryEdgeCasesTest.lastWordOfEachPathIsAPrefix`. It was run only with the fix; its first two queries found nothing on a real node before.

**Cost.** The prefix of each phrase in such a query is expanded, even if the phrase is not last.
