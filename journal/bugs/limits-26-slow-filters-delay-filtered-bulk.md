# limits-26: slow filters delay filtered bulk

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** Dozens of reads have slow `_source` patterns: a filtered bulk waits for the sum of their timeouts.
- **Cause.** The queue of `SourceRenderer` has no deadline or bound.
- **Partial fix.** Writes have their own threads and queue. The script's bulk takes 2.2 s instead of 18 s. Reads still wait for reads, and writes for writes.
- **Rejected on paper.** A timeout that includes the wait would bring back limits-22: a 504 for a saved bulk with a plain filter.
- **Tests.** `SourceRendererTest`. `limits/slow_filters_delay_filtered_bulk.py` now also checks the reads, and is expected to fail for them.
- **Cost.** Up to one more thread per core while they are needed.
