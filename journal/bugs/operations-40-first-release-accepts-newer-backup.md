# operations-40: 0.1.0 starts to restore a later backup, and fails

Found by a model tester of the operator's tools. `first_release_accepts_newer_backup.py` showed it.

- **Symptom.** 0.1.0 calls a backup from feature level 1 intact, creates its index, and fails at the first page, naming the versions. Nothing is lost.
- **Cause.** 0.2.0 raised the version of the pages, but not that of the manifest. A backup by 0.2.0 itself fails in the same way (one run).
- **Why it stays.** A backup from level 1 must be restorable by 0.2.0, for the rollback, and both releases read the same manifest of version 1.
  The missing check is in 0.1.0. A backup from level 2 has version 2, which 0.1.0 refuses at once.

Since 0.4.0, no backup is written at [level 1](../retiring-level-1.md), and the script passes.
