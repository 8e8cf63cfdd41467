# core-230 and core-231: `skip_duplicates` took one round for each option

A model tester found both on real processes. The fix of search-90 and search-91 caused them, and it was never released.

- **core-230.** With two matching inputs of one weight in each document, a `regex` of size 250 took 31.8 s instead of 0.7 s. Each round had the whole `timeout`.
- **core-231.** Each round read the latest view, so 20 writes a second gave options out of score order at the default size.
- **Wrong guess.** The rounds were judged a cost for rare documents, and their views were not considered.
- **Fix.** That change is undone. [search-91](search-91-skip-duplicates-hides-document.md) was then fixed within one round.
- **Tests.** `search/skip_duplicates_runs_one_search_per_option.py` and `search/skip_duplicates_returns_unsorted_options.py`.
