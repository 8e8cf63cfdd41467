# limits-2: one saved document made its index unsearchable

**Found by** a model tester of limits and crashes, on real processes of 596f9e9.

**Symptom.** After `"<?" * 500000` was saved in a field with `html_strip`, every search got a 503, also after a restart.

**Cause.** At each `<?`, Lucene's scanner reads to the next `>` or to the end, and then returns. The analysis check is skipped if the
output is bounded, which says nothing about time. Timing 22 repeated strings on 11 analyzers of 596f9e9 found one more quadratic case:

| Component | Text | 20,000 characters | 80,000 characters |
|---|---|---|---|
| `html_strip` | `<?` | 766 ms | 7,502 ms |
| `classic` tokenizer | `a-` | 450 ms | 6,710 ms |
| `uax_url_email` tokenizer | `!` | 21 ms | 83 ms |

These are single runs on a busy machine. The tester had also found `unique` slow on words with equal hash codes.

**Fix.** The three are linear now, by rules that depend only on the text.

- `HtmlScans` follows the scans that Lucene's grammar would start. Where a 65th would be open, the text is split, and each segment is
  stripped separately.
- For `classic`, every 128th separator of one unbroken chain of words becomes a space.
- `unique` uses a `HashSet`, whose buckets become trees.

A refusal was considered and not built. It needs the analysis check for every such document, and would leave those that are already
saved partly unindexed. Metering the filter's reads does not work either: it scans its own buffer again, unseen.

**Test.** `LinearAnalysisTest`, which also compares text and offsets with Lucene's filter on 2,000 seeded inputs.

**Cost.** `html_strip` copies its value and passes over it twice more. A tag or token that spans a split is analysed differently than
by 596f9e9, so replicas can differ on such a document until it is written again or the index is rolled over.

## Underscores

Linear but slow text remained: underscores took the `standard` tokenizer about 1.5 s per million characters, and by
reading more with a higher `max_token_length`.

**Cause.** A word may start with underscores, so from each one the scanner reads `max_token_length` characters, fails, and skips one.

**Fix.** `UnderscoreRunFilter` replaces with spaces the underscores that are further than that from any character that could join
them. No token changes, so replicas of both releases agree, and nothing is refused.

**Test.** `LinearAnalysisTest` compares all token attributes with Lucene's on seeded texts, for four maximum lengths and four languages.

**Cost.** The `standard` tokenizer's input is copied once more. That was not measured.

**Not covered.** The grammar rescans other prefixes too: zero-width joiners, other connectors, and underscores between combining marks.
`joiners_delay_indexing.py` shows the first. A run that ends at a non-ASCII character keeps its last `max_token_length` underscores,
and `uax_url_email` is unchanged. Restarting the scanner behind a run was considered and not built: the language analyzers create
Lucene's final tokenizer themselves. The [analysis budget](limits-8-analysis-budget.md) cannot see a rescan either.
