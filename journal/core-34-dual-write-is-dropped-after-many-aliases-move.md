# core-34: dual write is dropped after many aliases move

Found by a model tester, on real processes; see [its findings](findings/last-fixes-outcomes.md).

- **Symptom.** Over eight aliases have left an index, and one key is used on that index and then through such an alias: the second write gets a 2xx, but is not applied.
- **Cause.** An outcome records at most eight former aliases.
- **Fix.** None yet.
- **Test.** `retries/dual_write_is_dropped_after_many_aliases_move.py` is expected to fail.
