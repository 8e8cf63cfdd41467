# clients-43: an archived file was doubled after its path was reused

- **Found by** a model tester of the [loader's new ids](../load-identity.md), which caused it. 100 rows made 200 events.
- **Cause.** Only the latest content of a path counted as moved.
- **Fix.** Content is a copy only while an old path still has it.
- **Test.** `LoadIdentityIT.rotatedAndArchivedFilesKeepTheirIds`.
- **Cost.** A file of equal size at the old path is hashed.
- **That fix** took a new file that equalled a deleted one for that file, and skipped its rows. A rename [is now proved by the inode](../load-identity.md#the-revision),
  and otherwise the load stops. `LoadIdentityIT.aFileThatEqualsADeletedOneNeedsADecision` shows it. The guess remains for an unfinished load, whose retry may
  have downloaded the file again, and for checkpoints of 0.2.0, which have no inode.

**Outcome:** ended by [ids from content](../load-content-ids.md). Equal content is now the same file by definition. The load sends nothing, and names the first file. It no longer depends on whether that file exists.
