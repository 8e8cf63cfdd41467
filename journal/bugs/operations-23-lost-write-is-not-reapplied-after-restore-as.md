# operations-23: after `restore --as` and an alias switch, the retry of a lost write got 200 and was not applied

A model tester of the area `operations` found it on release 0.2.0; see section 23 of [its findings](../findings/operations.md).

- **Cause.** The replaced index became a former write index, and answered with the outcome of a write that the restore had undone.
- **Fix.** A restored index records its source. When it becomes a write index, its source and earlier restores of that source leave the alias's history.
  The restored index itself has the outcomes of the writes that it keeps.
- **Test.** `RestoreIT.lostWriteIsAppliedAgainAfterItsAliasMovesToARestore`.
- **Cost.** A field in the index's metadata, from feature level 2.
- **The restore of a restore** was not recognized at first. A backup and its restore now also carry the first index of the chain, and a restore supersedes
  that index and its earlier descendants. The test is `RestoreIT.lostWriteIsAppliedAgainAfterItsAliasMovesToTheRestoreOfARestore`. It costs a field in the manifest.
