# clients-49: load doubles rotated file after append

Found by a model tester, on real processes.

- **Symptom.** A file without ids is renamed onto a loaded path, and later grows: `load --restart` doubles its rows.
- **Cause.** A path with loads of its own did not take the identity of a file that was moved onto it.
- **Fix.** A path [names the file that was last loaded through it](../load-identity.md#the-revision).
- **Test.** `LoadIdentityIT.aFileThatIsRenamedOntoALoadedPathKeepsItsIdsAsItGrows` and `load_doubles_rotated_file_after_append.py`.
- **Wrong first version.** If the replaced file's rows returned to the path, it doubled them, unlike 0.2.0. That was noticed by reading.
  `load` now asks the index which of the two files a new content continues.
- **Cost.** One or two more passes for such a path, and a stop if the content has rows of both files.
