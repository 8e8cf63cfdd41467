# clients-1: the relay resumed from a deposed broker's cursor

- **Found by** a model tester of the clients. The leader of the cursor topic lost its link to the controller but still answered
  clients. After a restart of the relay, 4,301 writes had 7,602 records.
- **Cause.** `CursorLog.readLatest` read up to a high watermark from ListOffsets, which a deposed leader answers with an old offset.
- **Fix.** A session first commits a record under `CONSUMER/session`, and reads up to its offset. That write needs all in-sync replicas.
  The check for a newer relay starts at the same offset, so an old record of another relay no longer counts as a takeover.
- **Test.** `KafkaStaleRequestIT.anOldEndOffsetOfTheCursorTopicDoesNotHideTheCursor`, in which a proxy makes ListOffsets stale.
  The reproduction has 3,374 records for 3,374 writes.
- **Cost.** One more transaction for each session. A reader that reaches the deposed leader waits up to 30 s, and the session is retried.
- **Rejected on paper.** Asking several brokers: all that are reachable can be stale. A record without the relay's id: it would have
  lengthened the time between fencing and claiming, in which the fenced relay starts a new epoch.
- **Failed attempt.** The first run of the reproduction ended with "no relay session within 150 s". Its checkout had been rebuilt during
  the run, and the relay's log was not kept, so the cause is unknown. The read timeout was 2 minutes in total then, and is now 30 s without progress.
- **The search for lost markers** could still get a deposed leader's answer, so that the next commit included aborted records. Before a session's
  first commit in a partition, `checkTransactionStart` now requires a broker to report the current epoch with the expected first offset,
  which only one that has the new records can. A range that was reported as open, and becomes stable without a commit, ends the session.
  `CommitRecoveryIT.aTransactionMustNotIncludeUnknownRecords` tests the first check; both faults together were not run. It costs two requests.
- **Not fixed.** `Topics.hasRecords` can get a deposed leader's answer. That needs a deleted cursor, and leaders of all partitions that were
  deposed before their first record.

After 0.3.0, [another design](../kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
