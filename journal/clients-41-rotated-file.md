# clients-41: a file that was moved onto a loaded path was doubled

- **Found by** a model tester of the [loader's new ids](load-identity.md), which caused it. 200 rows made 300 events.
- **Cause.** A path with loads of its own ignored other loads of its content.
- **Fix.** It continues that load, with a warning. With `--restart`, it stops and asks whether the file was moved.
- **Test.** `LoadIdentityIT.rotatedAndArchivedFilesKeepTheirIds`. One step of `aCopyHasItsOwnIdsAndAMovedFileKeepsThem` now gives that answer.
- **Cost.** A new refusal, also for a file that by chance gets another's former content.
