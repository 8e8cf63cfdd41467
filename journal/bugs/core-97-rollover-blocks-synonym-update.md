# core-97: after any rollover beside a task, a synonym update gets 409

- **Found by:** A tester, which is a model, on real processes.
- **How it showed:** The update was refused until the task ended, although the rollover had changed nothing.
- **Cause:** `IndexedFields` compared the whole analysis of the later generation with the task's, including synonyms that only searches use.
- **Fix:** It omits the rules of filters that analyze no documents. The task keeps its own rules for its query.
- **Test:** `IndexedFieldsTest.synonymsCountOnlyIfTheyAnalyzeDocuments` and `tasks/rollover_blocks_synonym_update_beside_task.py`.
- **Cost:** None.
