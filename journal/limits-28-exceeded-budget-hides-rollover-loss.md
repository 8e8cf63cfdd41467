# limits-28: exceeded budget hides rollover loss

Found by a model tester, on real processes; see [its findings](findings/last-fixes-restores.md).

- **Symptom.** A document of 0.2.0 exceeds the analysis budget in one field: a rollover completes although it cannot index another. New since 0.2.0.
- **Cause.** `MappedSource.findLosses` returns only the budget's loss.
- **Fix.** None yet.
- **Test.** `limits/exceeded_budget_hides_rollover_loss.py` is expected to fail.
