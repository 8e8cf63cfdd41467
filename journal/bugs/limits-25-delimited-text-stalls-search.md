# limits-25: delimited text stalls search

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** 500 KB of single digits and commas reach `word_delimiter_graph` as one token: searches get 503 for seconds.
- **Cause.** `FilterCost` assumes words of eight characters.
- **Fix.** None was tried. A charge per emitted token would also refuse prose that is accepted now, because its words average under eight
  characters, as in [limits-23](limits-23-budget-refuses-prose.md).
- **Test.** `analysis/delimited_text_stalls_search.py` is expected to fail.
