# K15: spelling frequencies after a split, and too few completions with `skip_duplicates`

A model found both among the limits that the manual admitted.

## Frequencies

- **Cause.** Each child of a split holds its parent's segments until a merge, and reported their whole statistics.
- **Fix.** In a segment with documents outside the searched range, a term's postings are counted within that range.
- **Test.** `SplitSpellingTest`, which fails without the fix.
- **Cost.** Until the merge, a suggestion reads the postings of each candidate. It was not measured.
- **Rejected.** Counting the field's total of tokens in the same way reads every posting, and would stall the first suggestions after a split. The total is divided by hash range instead.
  It is exact while both children hold the segment, and off by the sampling error once only one has merged it. Only the scores of a `phrase` suggester use it.

## `skip_duplicates`

- **Cause.** The coordinator asked for up to 1,000 texts, and then dropped further texts of one document. One document with 1,000 inputs hid all others.
- **Fix.** From feature level 4, further rounds exclude the documents and texts that are options already. So each finds at least one more.
- **Test.** `SearchBoxIT.skipDuplicatesFindsDocumentsBehindAThousandTexts`.
- **Cost.** Up to `size` further rounds, only for searches that were incomplete.
- **Rejected.** A cursor by score and text, because a node does not order equal weights by text before it stops.

## Below feature level 4

The bug remains there, because release 0.4.0 cannot read what the fix of `skip_duplicates` sends. `search/skip_duplicates_omits_options_at_level_3.py` is expected to fail: it gets one of three options.
