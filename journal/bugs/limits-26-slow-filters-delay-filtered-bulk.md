# limits-26: slow filters delay filtered bulk

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** Dozens of reads have slow `_source` patterns: a filtered bulk waits for the sum of their timeouts.
- **Cause.** The queue of `SourceRenderer` has no deadline or bound.
- **Partial fix.** Writes have their own threads and queue. The script's bulk takes 2.2 s instead of 18 s. Reads still wait for reads, and writes for writes.
- **Rejected on paper.** A timeout that includes the wait would bring back limits-22: a 504 for a saved bulk with a plain filter.
- **Tests.** `SourceRendererTest`. `limits/slow_filters_delay_filtered_bulk.py` also checks the reads, and failed for them.
- **Cost.** Up to one more thread per core while they are needed.

## Time slices

- **Fix.** `FilterExecutor` replaces both queues. Each slow filter has a virtual thread, and they share the processors in slices of 5 ms.
  All timeouts run at once, so the script's 72 reads end within its bound. Reads and writes keep separate executors.
- **Rejected on paper.** A queue whose timeout includes the wait leaves no time to a plain filter that arrives just behind a slow one.
- **Test.** The script, and the test of [limits-20](limits-20-filter-path-without-timeout.md).
- **Cost.** The timeout now includes the slices of other filters. Beside dozens of slow filters of its own kind, a large plain one can time out, where it used to wait for all of them.
