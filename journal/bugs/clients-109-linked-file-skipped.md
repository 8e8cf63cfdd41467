# clients-109: `load` skipped a linked file whose rows an unrelated file also had

- **Found by** a model tester of the loader. See [its findings](../findings/final-fixes-loader.md).
- **Cause.** The fix of clients-80 took a file for the link's first target, without asking, if every row had a document under its ids.
- **Fix.** That rule is removed. Any match stops the load, and `--uncertain-rows` decides.
- **Test.** `LoadIdentityIT.aSecondLinkTargetKeepsItsIdsWithoutTheStateDirectory` and `load_skips_linked_file_beside_unrelated_file.py`.
- **Cost.** After the loss of the state directory, a link's later target needs `--uncertain-rows skip` once.
