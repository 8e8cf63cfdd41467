# limits-28: exceeded budget hides rollover loss

Found by a model tester, on real processes; see [its findings](../findings/last-fixes-restores.md).

- **Symptom.** A document of 0.2.0 exceeds the analysis budget in one field: a rollover completes although it cannot index another. New since 0.2.0.
- **Cause.** `MappedSource.findLosses` returns only the budget's loss.
- **Fix.** A document that is exempt from the budget is also analysed without one, as indexing will do. Each loss must be one that the stored document has.
  The error names that field.
- **Rejected on paper.** Counting a field with another analyzer as changed would refuse rollovers that 0.2.0 completes, and miss the limits on a whole document.
- **First attempt.** It failed the rollover, but its error named the exempt field.
- **Tests.** `MappedSourceTest`, `tasks/exceeded_budget_hides_rollover_loss.py`.
- **Cost.** An update or rollover of such a document analyses it once more in full, or twice if it has a loss. Other documents cost the same.
