# clients-106: in a resumed load, an earlier row overwrote a later one with its id

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-90 retyped the batch in flight. A row that had been rejected was then sent, while the later row only replayed its outcome.
- **Fix.** The fix of [clients-90](clients-90-resume-ignores-new-mapping.md) is undone: an unfinished load keeps its column types.
- **Test.** `LoadIdentityIT.aResumedLoadKeepsTheOrderOfAnIdUnderANewMapping` and `load_resume_reorders_rows_of_one_id.py`.
- **Cost.** clients-90 is open again.
