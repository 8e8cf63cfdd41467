# operations-44: a restore logs a backlog once for each consumer

Found by a model tester of operations; see [its findings](../findings/final-operations.md).

- **Symptom.** With six lagging consumers, the source took 189 MiB. The restore was refused after 414 MiB, and the index stayed closed.
- **Cause.** `ConsumerRestore.importEvents` logged the events for each consumer; the source holds them once.
- **Fix.** `BacklogMerger` merges the consumers' parts in the order in which the backup read them. An event at the head of several parts is logged once,
  with all its recipients and their positions in their former feeds. Each part keeps its order whatever the comparison says, so a wrong order could only cost space.
  A later backup keeps only a consumer's own positions. It works for the backups of earlier releases.
- **Tests.** `RestoreIT.consumersShareTheRestoredEventsAndKeepTheirOwnCursors` and `backup/restored_backlogs_fill_disk.py`.
  With the backlogs sent one at a time again, the first fails: the restore retains 4.8 MB, and the source 1.2 MB.
- **Cost.** A log record, a shard command and a page version, all at feature level 4; below it, a restore works as before. Each recipient adds about 50 bytes to an event.
  The command holds one page for each consumer. If a shard split between the copies of two consumers, a part of its events is logged twice.

| Option rejected on paper | Reason |
|---|---|
| One part for all consumers in the backup | Earlier backups would not gain, and a consumer that is created during a backup is copied later. |
| One set of recipients for each page | Consumers with different origins would end a page at every other event. |

## Below feature level 4

The bug remains there, because release 0.4.0 cannot read what the fix logs. `backup/restored_backlogs_multiply_at_level_3.py` is expected to fail: the restored log had 523 MiB, and 91 MiB at level 4.
Its first version compared that with the source's 36 MiB of segments, and so failed its control. It now computes the size of one copy from the workload.
