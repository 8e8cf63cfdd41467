# search-91: with `skip_duplicates`, a duplicate input hides a heavier document, depending on `size`

Fixed from feature level 4. A model tester found it on real processes.

- Severity: low (wrong answer). The hiding is in 0.4.0 too, at every size; the disagreement between sizes is from 884dd1ff.
- Promise: S77 ("the heaviest inputs"; "duplicate inputs never hide a match").
- Trigger: A has `lamp` and `lantern` (900), B has `lantern` (800). B is omitted for lighter documents, although no option has its text.
  If the search needs the rounds after 1,000 texts, B is returned. Not compared with OpenSearch, which may hide B too.
- Cause: the first rounds collapse by text and then drop A's second text. Only `findFurtherDocuments` excludes A, which frees that text.
- Script: `search/skip_duplicates_depends_on_size.py` (`--control` and `--release-0.4.0` pass).
- `VIOLATION: size 3 returns ['A', 'C0', 'C1'], but size 20 starts with ['A', 'B', 'C0']`
- Attempt, undone for [core-230](core-230-round-for-each-completion.md): From level 4, only the hits before the first repeated document become options, and the next round excludes them. That replaces the growing rounds.
  It took up to one round for each option.

## Fix

The options are a greedy matching of documents and texts, from the best input down. Other nodes add only documents, which can take texts away but never free one.
A document without an option on its node therefore has none in the cluster, and the node's last option bounds the cluster's.
So each node returns at most `size` documents, each with the inputs to which it may have to fall back (`DistinctCompletions`), and `MergedPage` repeats the matching. That is one round, on one view.

A node buffers two documents for each text, down to the score of its last option so far. If that was too little, it reads the same view again with higher limits, six times at most.

| Rejected option | Why |
|---|---|
| Update the matching with each input | Inputs arrive in no order, and a better one can displace two options, so the minimum score would have to fall again. |
| Buffer `size` documents for each text from the start | 1,000 texts of 1,000 documents each would take a million entries, although one for each text suffices there. |

- Tests: the script, and `DistinctCompletionTest`, which compares with a selection from all inputs. Its three cases with several nodes failed without the coordinator's fallbacks.
- Cost: a node holds and sends up to `size` inputs for each option, which count towards the request's memory.
- Below level 4, the rounds of 0.4.0 remain, because its nodes return no fallbacks. They hide B at every size.
  `search/unused_input_hides_document_at_level_3.py` shows that, and is expected to fail.
