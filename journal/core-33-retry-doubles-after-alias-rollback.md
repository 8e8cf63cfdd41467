# core-33: retry doubles after alias rollback

Found by a model tester, on real processes; see [its findings](findings/last-fixes-outcomes.md).

- **Symptom.** A key is used on an alias's former index, and through the alias after it has returned: once the alias moves again, a retry writes again. New since 0.2.0.
- **Cause.** The outcome still records that the alias had left the index.
- **Fix.** None yet.
- **Test.** `retries/retry_doubles_after_alias_rollback.py` is expected to fail.
