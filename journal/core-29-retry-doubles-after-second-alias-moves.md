# core-29: retry doubles after second alias moves

Found by a model tester, on real processes; see [its findings](findings/last-fixes-aliases.md).

- **Symptom.** Another alias has left an index, a key is used on that index and then through its alias, and the alias moves: a retry writes again. New since 0.2.0.
- **Cause.** Since the fix of core-24, the name is recorded once any alias has left the index.
- **Fix.** None yet.
- **Test.** `retries/retry_doubles_after_second_alias_moves.py` is expected to fail.
