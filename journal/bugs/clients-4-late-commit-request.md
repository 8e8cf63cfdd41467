# clients-4: a late commit request lost a page of events

- **Found by** a model tester of the clients. With `transaction.version` 0, a delayed EndTxn arrived when the next transaction had its
  cursor but not its events; 36 of 400 events were missing.
- **Cause.** That protocol identifies a transaction only by producer id and epoch, and a commit keeps the epoch.
- **Fix.** `SessionProducer` increments the epoch after each commit. The Java client has no method for that, but sends a conditional
  InitProducerId when it aborts after a failed send. The relay therefore sends a record that its serializer refuses, and aborts.
  Public copies of `TransactionManager.maybeTransitionToErrorState` and `TransactionMetadata.prepareIncrementProducerEpoch` confirmed
  both halves: the client asks for the increment, and the coordinator refuses a fenced epoch.
- **Test.** `KafkaStaleRequestIT.aLateCommitRequestDoesNotCommitTheNextCursorWithoutItsEvents`. It also guards against a client
  version that behaves differently.
- **Cost.** Below version 2, one more request and coordinator write for each page; not measured. From version 2 on, no request.
  Only Kafka 4.4.0 with version 0 was run.
- **Brokers before 2.5** cannot increment conditionally, so a partial commit remains possible. The relay now waits for the cursor's
  acknowledgement before it sends events, and writes the offsets last. A committed cursor without offsets is then a partial commit, and the
  relay exits with code 1. It cannot repair it, because compaction may have removed the previous cursor.
  `CommitRecoveryIT.aCursorThatWasCommittedWithoutItsEventsIsRefused` builds that state on 4.4.0. It costs a round trip for each page.

| Rejected on paper | Why |
|---|---|
| Refuse such brokers | Excludes all of Kafka 3. |
| Write the cursor after the events | The late request then commits events without their cursor, which repeats them. |
| A new producer for each page | A fenced relay would fence its successor, so each page would have to read the cursor again. |

After 0.3.0, [another design](../kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
