# T8: the simulator confirmed clocks after any step

A model found it in its [second reading](../test-changes-second-reader.md#less-strict) of the test changes. This entry was written later, from the Git history.

- **Symptom.** A seed passed although a node demanded `confirm_clock` after a minority's step, or after a forward step that was undone.
- **Cause.** The fix of [suspects-4](suspects-4-common-clock-step.md) delays expiry after a majority's jump, which failed seed 17 with search replicas. Commit 408dc03a made the simulated operator
  confirm whenever health asked and any one clock had stepped by over 10 s. That was wider than the fix needs.
- **Fix.** Since e86b19ed, `ClockFaults` permits a confirmation only if at least half of the running clocks were wrong at once, and some were slow or a node restarted afterwards.
  Any other request leaves a document unexpired, which fails the seed. The random draws are the same.
- **Test.** `ClusterSimulationTest`. The history records no planted bug for this check.
- **Cost.** None; only tests changed.
