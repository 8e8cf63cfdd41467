# retries-8: restore at level 1 doubles retry

Found by a model tester, on real processes. **Open**; no fix was tried.

- **Symptom.** A backup from feature level 2 is restored at level 1: the retry of a keyed bulk item without an id writes again. The fix of writes-6 caused it.
- **Cause.** [The findings](findings/later-fixes-retries.md) have one that was read in the code.
- **Test.** `retries/restore_at_level_1_doubles_retry.py` is an expected failure.
