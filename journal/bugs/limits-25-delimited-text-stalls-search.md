# limits-25: delimited text stalled search

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** 500 KB of single digits and commas reach `word_delimiter_graph` as one token: searches got 503 for seconds.
- **Cause.** For each part, Lucene's filter restores the captured state of the token, which copies the whole term, and then replaces the term.
  `FilterCost` knows of the copies, but assumes parts of eight characters.
- **Fix.** `TokenSplitter` gives the filter a term attribute that no state captures, so the time is linear. No token changes, and the budget refuses what it refused before.
- **Rejected.** A charge per emitted token would refuse prose, as in [limits-23](limits-23-budget-refuses-prose.md). Write admission cannot divide one document.
- **Test.** `LinearAnalysisTest`: 2,000,000 parts exceeded 60 s, and now take under 3 s. Another case compares all attributes with those of the plain filter, for every
  combination of flags. `analysis/delimited_text_stalls_search.py` is the original case.
- **Cost.** Two more copies of each term in these filters; not measured.
