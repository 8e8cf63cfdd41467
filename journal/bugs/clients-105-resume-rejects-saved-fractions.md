# clients-105: a resumed load reported saved rows as rejected, and the next run wrote them again

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-90 dropped the checkpoint's type `fraction`, so the keys of the batch in flight were reused with `20` for `20.0`.
- **Fix.** The fix of [clients-90](clients-90-resume-ignores-new-mapping.md) is undone: an unfinished load keeps its column types.
- **Test.** `LoadIdentityIT.aResumedLoadKeepsItsConversionsInAnIndexThatHasBecomeStrict` and `load_resume_rejects_saved_fractions.py`.
- **Cost.** clients-90 is open again.
