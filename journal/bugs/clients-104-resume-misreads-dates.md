# clients-104: a resumed load sent dates unconverted after its index became strict

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-90 took a mapping that the load's own rows had made for the user's. A date with a `format` counts as text.
- **Fix.** The fix of [clients-90](clients-90-resume-ignores-new-mapping.md) is undone: an unfinished load keeps its column types.
- **Test.** `LoadIdentityIT.aResumedLoadKeepsItsConversionsInAnIndexThatHasBecomeStrict` and `load_resume_misreads_dates_after_strict.py`.
- **Cost.** clients-90 is open again.
