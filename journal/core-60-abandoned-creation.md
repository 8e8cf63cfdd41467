# core-60: an abandoned creation undoes a later deletion

Found by a model tester of the core, on real processes.

- **Symptom.** A node pauses 8 ms after the creation of an index and a consumer reaches it. Both are created and deleted on another node, and exist again after the pause.
- **Cause.** Not traced. `RequestAge`, from [metadata-1](metadata-1-delayed-setting.md), does not reach their asynchronous steps.
- **Fix.** None was tried.
- **Test.** `metadata/pause_applies_abandoned_changes.py` is expected to fail.
