# discovery-4: a damaged completion file is not rebuilt

- **Found by:** A model tester, on real processes.
- **How it showed:** After one bit of a large segment's `.lkp` file changed, completions got a 500, also after a repair, and health stayed green.
- **Cause:** The read did find the damage, but the verification that follows relied on Lucene's `checkIntegrity`, which leaves out the file of the FSTs. A small segment was covered by the checksum of its compound file.
- **Fix:** The verification also reads that file whole. It opens it by name, so it skips the file of a reader that has outlived its index.
- **Test:** `CompletionFormatTest.verificationFindsADamagedFst`, which fails without the fix, and `disks/damaged_completion_file_is_not_rebuilt.py`.
- **Cost:** A repair round reads the FSTs too.
