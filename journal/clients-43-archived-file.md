# clients-43: an archived file was doubled after its path was reused

- **Found by** a model tester of the [loader's new ids](load-identity.md), which caused it. 100 rows made 200 events.
- **Cause.** Only the latest content of a path counted as moved.
- **Fix.** Content is a copy only while an old path still has it.
- **Test.** `LoadIdentityIT.rotatedAndArchivedFilesKeepTheirIds`.
- **Cost.** A file of equal size at the old path is hashed.
