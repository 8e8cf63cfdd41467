# clients-41: a file that was moved onto a loaded path was doubled

- **Found by** a model tester of the [loader's new ids](../load-identity.md), which caused it. 200 rows made 300 events.
- **Cause.** A path with loads of its own ignored other loads of its content.
- **Fix.** It continues that load, with a warning. With `--restart`, it stops and asks whether the file was moved, unless the old path is gone. The first
  version also stopped then, which failed the script.
- **Test.** `LoadIdentityIT.rotatedAndArchivedFilesKeepTheirIds`. One step of `aCopyHasItsOwnIdsAndAMovedFileKeepsThem` now gives that answer.
- **Cost.** A new refusal, also for a file that by chance gets another's former content.
