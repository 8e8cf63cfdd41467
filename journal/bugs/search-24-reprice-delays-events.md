# search-24: a bulk reprice delayed events and searchability

Found by a model's [benchmark run](../events-on-local-processes.md).

- **Symptom.** Beside the job, events took 15 to 20 s and edits about 6 s to become searchable, at p99.
- **Cause.** Both threads of the `READ` pool analysed changes for the result cache, and feeds and reads of the log waited behind them.
- **Fix and tests.** Those of [cache-6](cache-6-maintenance-exceeds-budget.md).
- **Result.** `bench reprice --cores 6 --memory 9gb --duration 20s --warmup 20s` gave 3.9 s for events and 2.7 s until searchable, without a failure or a wrong answer.
  That is one run, at a load average of up to 74 on 32 cores, and the unfixed build was not run beside it. Edits are within the staleness bound of 5 s;
  the benchmark's goal of 2 s was missed.
- **Comparison.** The same command later ran once on each of c592f110 and cab55f31, at a load average of about 25 on 32 cores. Both gave 1.5 s for events and 1.4 s until searchable, at p99.
  So the fixed build does not show the bug, but the unfixed one did not either; the first report had only 8 cores for everything.
