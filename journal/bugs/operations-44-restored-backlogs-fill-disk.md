# operations-44: a restore logs a backlog once for each consumer

Found by a model tester of operations; see [its findings](../findings/final-operations.md). **Open.**

- **Symptom.** With six lagging consumers, the source took 189 MiB. The restore was refused after 414 MiB, and the index stayed closed.
- **Cause.** `IndexBackup.writeBacklogs` and `ConsumerRestore.importEvents` copy the events for each consumer; the source holds them once.
- **Fix.** None was tried: a record that consumers share changes the import.
- **Test.** `backup/restored_backlogs_fill_disk.py` is expected to fail.
