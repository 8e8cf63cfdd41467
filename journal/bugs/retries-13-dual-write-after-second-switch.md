# retries-13: a dual write is dropped after a second switch

Found by a model tester of the fixes for aliases, on real processes; see [its findings](../findings/final-fixes-aliases.md).

- **Symptom.** A key reaches the former index. The alias returns and leaves again. The key's write through the alias then gets the former index's response, as in 0.2.0.
- **Cause.** The fix of core-33 treats every outcome from before the last switch as the alias's own.
- **No fix.** This history and that of core-33 leave the same stored state: they differ only in a replay while the alias was back, which is not logged. The Bloom filter chose the other error, a doubled write that 0.2.0 did not have, and caused core-34, so the fix was kept. Logging such replays was not tried.
- **Test.** `retries/dual_write_is_dropped_after_second_switch.py` is expected to fail.

## Outcome in 0.4.0

Switch times are gone. A key that a former write index got under another name is refused with a 422; see [key-ambiguity.md](../key-ambiguity.md).
