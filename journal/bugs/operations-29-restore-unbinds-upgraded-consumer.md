# operations-29: a restore unbound a consumer of 0.1.0 from its alias

Found by a model tester of the operator's tools, on real processes.

- **Symptom.** After the restore, a move of the alias got 200 instead of 409, and the consumer was `running` without the later writes.
- **Cause.** 0.1.0 did not record the requested name, so its consumers guard every alias of their index. `restore` set that name to the index.
- **Fix.** The manifest has `requested_name`, and a restore keeps it unknown. It needs a backup from feature level 2, and has no other cost.
- **Tests.** `BackupJsonTest.consumerWithoutARequestedNameIsRestoredWithoutOne`, and `restore_unbinds_upgraded_consumer.py` for the whole path.

Since 0.4.0, this holds for a backup from level 1 too; see [first-level-backups](../first-level-backups.md).
