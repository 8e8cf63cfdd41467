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

## Underscores and zero-width joiners

Linear but slow text remained: underscores took the `standard` tokenizer about 1.5 s per million characters, and by
reading more with a higher `max_token_length`.

**Cause.** A word may start with underscores, so from each one the scanner reads `max_token_length` characters, fails, and skips one.

The same holds for other connectors, also between combining marks, and for the joiners that may start an emoji.

**First fix.** A filter blanked the underscores that were further than that from any character that could join them. It missed the other
characters, and a run next to a dash or after a word of the maximum length stayed quadratic. No rule on the text alone knows where a scan starts.

**Fix.** `StandardScannerInput` sees that in the buffer that the scanner asks it to fill. It passes on 16 connectors at a time, and
once a scan starts at one, blanks those that can reach no word. No token changes. That does not work for joiners, which the
lookahead after `a.` or `#` reads before any scan starts at one. So every 65th of a run becomes U+2060.

**Test.** `LinearAnalysisTest` analyses eight kinds of run beside four neighbours under a timeout, and compares all token attributes with Lucene's on
seeded texts. It fails if a later Lucene uses its buffer differently. It also found [analysis-1](analysis-1-cut-character.md).

**Cost.** A token with over 64 consecutive joiners differs from that of 596f9e9. One more pass over the text, not measured.

**Not covered.** `uax_url_email` scans for an `@` from each word or sign of a long text without spaces: `url_tokenizer_delays_indexing.py`.
A split as for `classic` would change the tokens of long URLs, and was not built.
