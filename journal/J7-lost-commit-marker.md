# J7: an abort after a lost commit marker discarded committed records

- **Found by** reasoning during the work on [lost markers](kafka-lost-markers.md). A model tester of the clients then showed it on
  brokers: 10 of 15 events were lost without a warning.
- **Cause.** A partition keeps one first offset for a producer's open transaction (`ProducerAppendInfo.appendDataBatch`), so the next
  marker also decides the records whose marker Kafka 4.4.0 dropped. In the cursor topic, the same discards a cursor and repeats events.
- **Fix.** Each transaction stores the offsets of its events, and of earlier ones that are not yet below the last stable offset.
  An abort ends a session, so the next session (`CommitRecovery`) runs before any newer event. It copies those ranges that only a
  `read_uncommitted` consumer sees, in the transaction that claims the cursor. An aborted cursor counts as committed if its events
  are visible, or if a later cursor record names it as its predecessor.
- **Test.** `KafkaLostCommitIT`, once for each topic. The reproduction has 15 of 15 events.
- **Cost.** One more record and round trip for each transaction, and a ListOffsets in the background; not measured. The cursor topic has
  two more keys and a header, which a released relay ignores. Past 4,096 unstable ranges, the relay waits like its readers.
- **Wrong first version.** It stored offsets without the topic's id, and would have waited for them for ever in a recreated topic.
  That was noticed by reading.
- **Not fixed.** The repair needs `Read` on the event topic, and the aborted records must still be in the log.

| Rejected on paper | Why |
|---|---|
| Check for open transactions after each commit, and exit | No client can write the commit marker, so the operator could only discard the events. |
| Read the lost page from the feed again | Its history may be released, and other partitions have their part already. |
| A transaction number in a header of each event | Changes what readers get, and gives the scan no lower bound. |
- **Unexplained.** One run of `KafkaLostMarkerIT` on a shared machine failed because SIGCONT could not be sent to a paused relay.
  A stopped process cannot exit by itself, so a signal from outside is the guess; its output was not kept. The next run passed, and
  a relay that was not paused survived the same outage with 3,000 of 3,000 events.

## The remaining cases

A second review, by reasoning only, found no change that is better than the bug. Nothing was built.

| Case | Why it stays |
|---|---|
| No `Read` on the event topic | Only a fetch shows whether records were aborted; the last stable offset passes them either way. Refusing to start would stop every relay with the released minimum of permissions, and stopping after an aborted transaction would stop it after most kills. |
| The discarded records have expired | A range below the log's start looks the same whether it was committed or discarded. Writing it again would repeat events after every long outage. |
| A deposed broker answers `DescribeProducers` or `ListOffsets` | Only a write proves that a broker leads, and the relay has no record to write to each event partition. |
| Brokers before 2.5 | They have no conditional increment of the epoch; [clients-4](clients-4-late-commit-request.md) has the alternatives. |
