# limits-26: slow filters delay filtered bulk

Found by a model tester, on real processes; see [its findings](findings/last-fixes-restores.md).

- **Symptom.** Dozens of reads have slow `_source` patterns: a filtered bulk waits for the sum of their timeouts.
- **Cause.** The queue of `SourceRenderer` has no deadline or bound.
- **Fix.** None yet.
- **Test.** `limits/slow_filters_delay_filtered_bulk.py` is expected to fail.
