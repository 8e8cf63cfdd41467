# core-52: replacing the write index from a backup drops a dual write

Found by a model tester of the core, on real processes; see [its findings](../findings/final-corrections-core.md).

- **Symptom.** The write index is deleted, restored and added to its alias again. The retry of a dual write that the backup lacks gets the former index's 201.
- **Cause.** The deletion makes the other member the write index, so this is [retries-13](retries-13-dual-write-after-second-switch.md). `is_write_index: false` on that member avoids it.
- **Fix.** None was tried.
- **Test.** `retries/replaced_write_index_redates_switch.py` is expected to fail.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
