# retries-14: a retry writes again after a clock correction

Found by a model tester of the fixes for aliases, on real processes; see [its findings](../findings/final-fixes-aliases.md).

- **Symptom.** A read alias leaves an index under a fast clock, and returns. One key reaches the index directly and through the write alias. After the correction and a switch of that alias, its retry writes again.
- **Cause.** The switch time of core-33 exceeds only those that are still listed.
- **Fix.** None was tried. A stored maximum needs a new field in the cluster state, its deltas and backups. The fix of core-33 was kept, because the bugs that it removed need no fault.
- **Test.** `retries/retry_doubles_after_clock_correction.py` is expected to fail.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
