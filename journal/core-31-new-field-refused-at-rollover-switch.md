# core-31: new field refused at rollover switch

Found by a model tester, on real processes; see [its findings](findings/last-fixes-aliases.md).

- **Symptom.** Many writes add fields just as a rollover ends: some get 503.
- **Cause.** By the code, waiting proposals for the old generation are refused instead of evaluated again.
- **Fix.** None yet.
- **Test.** `writes/new_field_refused_at_rollover_switch.py` is expected to fail.
