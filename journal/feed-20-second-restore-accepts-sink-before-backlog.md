# feed-20: second restore accepts sink before backlog

Found by a model tester, on real processes. **Open**; no fix was tried.

- **Symptom.** A sink dates from before two successive backups and restores: it skips the events between them without an error.
- **Cause.** [The findings](findings/later-fixes-loader.md) have one that was read in the code.
- **Test.** `operations/second_restore_accepts_sink_before_backlog.py` is an expected failure.
