# clients-66: a file took the ids of another that 0.2.0 had loaded

- **Found by** a model tester of the [revised ids](../load-identity.md#the-revision). The file's new row was skipped with exit code 0.
- **Cause.** A checkpoint without an inode counted as moved, even onto a path with loads of its own.
- **Fix.** The load stops there, and the user decides.
- **Test.** `LoadIdentityIT.aLoadedPathWithTheContentOfAnotherLegacyFileNeedsADecision` and `load_merges_file_with_released_version_of_another.py`.
- **Cost.** A rotation of files that 0.2.0 loaded stops once.
- **Planted again.** The Java test fails with the fix disabled.
