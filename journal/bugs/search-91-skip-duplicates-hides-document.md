# search-91: with `skip_duplicates`, a duplicate input hides a heavier document, depending on `size`

Open. A model tester found it on real processes.

- Severity: low (wrong answer). The hiding is in 0.4.0 too, at every size; the disagreement between sizes is from 884dd1ff.
- Promise: S77 ("the heaviest inputs"; "duplicate inputs never hide a match").
- Trigger: A has `lamp` and `lantern` (900), B has `lantern` (800). B is omitted for lighter documents, although no option has its text.
  If the search needs the rounds after 1,000 texts, B is returned. Not compared with OpenSearch, which may hide B too.
- Cause: the first rounds collapse by text and then drop A's second text. Only `findFurtherDocuments` excludes A, which frees that text.
- Script: `search/skip_duplicates_depends_on_size.py` (`--control` and `--release-0.4.0` pass).
- `VIOLATION: size 3 returns ['A', 'C0', 'C1'], but size 20 starts with ['A', 'B', 'C0']`
- Attempt, undone for [core-230](core-230-round-for-each-completion.md): From level 4, only the hits before the first repeated document become options, and the next round excludes them. That replaces the growing rounds.
- Test: the script.
- Cost: up to one round for each option if documents have several matching inputs.
