# suspects-7, backup-3, U13: a backup had the consumers of its start

Found by a model tester of release 0.4.0.

- **Symptom.** A consumer that was created during a backup was missing from it, although the backup had 50 writes that it had not read. A deleted consumer came
  back, and one with a new sink could get its old one.
- **Cause.** `backup` listed the consumers once, before the first page.
- **Fix.** `ConsumerBackup` lists them after each index's documents and again at the end, and copies the backlog of each new one. A consumer that followed its
  alias meanwhile stays on the old index, because the backup has the aliases of its start, and the command says so. Failing the backup in that case was
  rejected: it is consistent, and the switch is a routine operation.
- **Tests.** `RestoreIT.backupHasTheConsumersOfItsEnd`, and `backup/backup_omits_consumer_created_meanwhile.py`.
- **Cost.** Three or four more requests for each index.
