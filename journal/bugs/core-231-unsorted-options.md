# core-231: `skip_duplicates` returned options out of score order

A model tester found it on real processes. No release has it. This entry was written later, from the Git history.

- **Symptom.** Beside 20 writes a second, the options of a completion of the default size did not descend by score. Release 0.4.0 passes the same script.
- **Cause.** Commit b01fddd1, the fix of [search-90](search-90-skip-duplicates-memory.md) and [search-91](search-91-skip-duplicates-hides-document.md), selected the options round by round.
  Each round read the latest view, so a later round could append a better document that had just become searchable.
- **Fix.** Commit d1ffc035 undid that change, which had also caused [core-230](core-230-round-for-each-completion.md).
- **Test.** `search/skip_duplicates_returns_unsorted_options.py`.
- **Cost.** That commit reopened search-90 and search-91, which are rarer.
