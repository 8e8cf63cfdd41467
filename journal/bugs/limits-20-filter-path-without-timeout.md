# limits-20: abandoned reads with a long `filter_path` blocked bulks

Found by a model tester of the fixes for limits. 0.2.0 has it too.

- **Cause.** Patterns times fields has no bound, and the filter ran on the HTTP workers without a cancellation check.
- **Fix.** It stops with a 504 after 30 s, or after 1 s if the client has closed its side. A limit on patterns was rejected, because it would refuse cheap requests.
- **Tests.** `FilterTimeoutTest`, `filter_path_holds_http_workers.py`. With the timeout removed, `filterPathStopsAfterItsClientHasLeft` fails at its limit of 120 s.
- **Limit.** A client that stays connected holds a worker for those 30 s, or a channel's thread if the response is below 128 KiB.

## Patterns as a trie

- **Fix.** `PathPatterns` puts the patterns in a trie, so a field costs one lookup however many literal names they have. The four reads with 1,500
  patterns `**.xN` now take 0.5 s.
- **Test.** `FilterTimeoutTest.patternsWithoutAWildcardInANameAreNotComparedOneByOne`. With literal names compared one by one again, it fails at the filter's timeout of 30 s.
- **Limit.** Segments with a wildcard, such as `x*N`, are still compared one by one. The timeout's test and both scripts now use those.

## Off the HTTP threads

- **Fix.** A filter that takes over 20 ms starts again in `FilterExecutor`, as in [limits-26](limits-26-slow-filters-delay-filtered-bulk.md). It then holds no HTTP thread.
- **Rejected on paper.** A cache of the trie's transitions would make the script fast, but not a response with many distinct names.
- **Tests.** `FilterTimeoutTest.slowFilterHoldsNeitherItsCallerNorAnotherFilter` fails if the second call runs on the caller's thread.
  `awaited_filter_path_holds_http_workers.py` failed before, and passes.
- **Cost.** Such a filter repeats its first 20 ms.
