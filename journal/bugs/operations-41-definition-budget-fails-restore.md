# operations-41: a backup with large mappings could not be restored into an equal cluster

Found by a model tester of the operator's tools, on real processes.

- **Symptom.** The mappings of 110 indices had grown beyond 1/32 of the heap. Their restore got a 400, and no index opened.
- **Cause.** The [budget](J35-mappings-without-budget.md) took a restored index for a new one, although its source may grow to 1/16.
- **Fix.** A restore has the higher limit.
- **Tests.** `MetadataGroupTest.definitionBudgetRefusesOnlyGrowth`, and `backup/definition_budget_fails_restore.py`.
- **Cost.** A restore can take the space that is left for new fields of other indices. A backup above 1/16 of the target's heap still needs more memory.
