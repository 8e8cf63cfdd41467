# search-80: percolate pages skip and repeat hits during an upgrade from 0.4.0

A model tester found it on real processes.

- Severity: medium (wrong answer, plain rolling upgrade). Regression by **39ab55aa**.
- Promise: pages neither repeat nor skip hits across nodes; a mixed cluster answers like the former release until the level is raised.
- Trigger: one of three nodes is upgraded. A client pages a `percolate` query by relevance (the default order).
- Cause: `PercolateQuery` uses `SavedQueryScorer` at every feature level, while 0.4.0 scores 1. A hit's score depends on the replica that answers. `min_score` is affected in the same way (not run).
- Script: `upgrade/percolate_pages_differ_between_releases.py`
- `VIOLATION: pages by from return 51 of 60 matches; pages by search_after return 50 of 60 matches`
- Fix: the scoring was first limited to `analysis_version` 3, and then [undone](K16-percolator-scores.md). The script passes.
