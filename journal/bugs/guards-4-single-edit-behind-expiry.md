# guards-4: single edits got 429 while an expiry step waited behind a bulk job

Found by a model tester, on real processes.

- **Symptom.** 7 of 112 single edits got "the write queue of shard [...] is full".
- **Cause.** `WriteQueue` refused every request once its first item was 3 s old. Client requests leave a closed window after 2 s, but a background step stays.
- **Fix.** The age is that of the oldest client request, which the 2 s rule already used.
- **Tests.** `IndexingDelayTest.singleEditIsAdmittedWhileAnExpiryStepWaits` failed without the fix. `single_edit_is_refused_behind_expiry.py` and its control pass.
- **Cost.** None is known. The step still waits for the window.
- **Wrong guess.** The new test kept failing with the fix, and that looked like too heavy a workload. It was [limits-40](limits-40-bulks-displace-single-edits.md).
