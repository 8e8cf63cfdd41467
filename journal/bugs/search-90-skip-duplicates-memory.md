# search-90: `skip_duplicates` gets a 413 for a small answer

Fixed. A model tester found it on real processes.

- Severity: low (refused request). Caused by 884dd1ff; 0.4.0 answers 200, with 10 of the 100 options.
- Promise: S77, docs/search-box.md (`size` up to 1,000).
- Trigger: feature level 4, documents of 6 KB with 100 inputs under one prefix, `size: 100`, `skip_duplicates: true`, heap of 640 MB.
- Cause: `CompletionSuggester.findFurtherDocuments` asked for `size` texts in each round, which here belong to one document. Each round fetched
  `size` copies of its source into the request's memory account, and none was released: about 10,000 sources for 100 options.
- Script: `search/skip_duplicates_exceeds_memory.py` (`--control` and `--release-0.4.0` pass).
- `VIOLATION: 100 options of 6 KB each got 413: the request needs more than the 41943595 bytes of memory that this node allows; send or request fewer documents at once`
- Attempt, undone for [core-230](core-230-round-for-each-completion.md): From level 4, a round asked for twice as many hits as the last one gave options, so a request fetches at most three sources for each option.
- Fix: that of [search-91](search-91-skip-duplicates-hides-document.md). One round fetches one source for each option.
- Test: the script.
- Cost: see search-91.
