# cluster-15: commands preferred a failing URL

Found by a model tester of the fixes for disks, on real processes; see [its findings](../findings/final-fixes-disks.md).

- **Symptom.** With `--url dead,healthy,X`, 19 of 20 commands failed if X closed its connections.
- **Cause.** The fix of operations-46 raced all URLs after a refused connection, and a failure was the quickest reaction.
- **Fix.** The probe follows the order of the URLs for 10 s before it races them.
- **Test.** `NodeFailoverTest.nodeAfterADeadFirstNodeIsSelectedWithoutARace` fails without the fix. `commands/probe_prefers_failing_url.py` is the first case.
- **Cost.** 5 s more if two nodes are frozen.
