# search-92: the default `percolate` request times out where 0.4.0 answers

Fixed by undoing the scores of percolator hits (a643548b), so K16 is open again. A model tester found it on real processes.

- Severity: medium-low (refused request; holds a search thread for 30 s). Caused by 39ab55aa. The manual names the cost and the workaround
  (a filter or a sort), but an unchanged client fails after the upgrade. The result depends on the machine's speed (load average 40 to 60 here).
- Promise: S72.
- Trigger: one listing matches 30,000 saved searches with `fuzziness: AUTO` in one shard, and the request asks for ten hits by relevance.
  0.4.0 takes 4.0 s, and the filter form 4.2 s. With 100,000 matches of a plain word, the time rose from 0.1-0.4 s to 3-7 s.
- Cause: `SavedQueryScorer.score` reads, parses, compiles and runs every matching saved query, and `getMaxScore` is infinite, so none is skipped.
- Script: `search/default_percolate_times_out.py` (2 of 2 runs; `--control` and `--release-0.4.0` pass).
- `VIOLATION: percolate over 30000 saved searches got 504 or timed out`
