# J7: an abort after a lost commit marker discarded committed records

- **Found by** reasoning during the work on [lost markers](../kafka-lost-markers.md). A model tester of the clients then showed it on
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
- **Limit.** The repair needs `Read` on the event topic, and the aborted records must still be in the log.

| Rejected on paper | Why |
|---|---|
| Check for open transactions after each commit, and exit | No client can write the commit marker, so the operator could only discard the events. |
| Read the lost page from the feed again | Its history may be released, and other partitions have their part already. |
| A transaction number in a header of each event | Changes what readers get, and gives the scan no lower bound. |
- **Unexplained.** One run of `KafkaLostMarkerIT` on a shared machine failed because SIGCONT could not be sent to a paused relay.
  A stopped process cannot exit by itself, so a signal from outside is the guess; its output was not kept. The next run passed, and
  a relay that was not paused survived the same outage with 3,000 of 3,000 events.

## Where no repair is possible

A review, by reasoning only, had concluded that expired or unreadable records look the same whether they were committed or discarded, so
that any stop would also follow ordinary kills and outages. That was wrong: the relay can look before an abort hides the difference.

After each commit it waits until the coordinator has sent its markers, and reads the last stable offsets. If a range is not stable, it
commits a transaction without events that lists the range as `earlier`. Only such a range can be discarded later.

| Case | Now |
|---|---|
| An `earlier` range has expired or was compacted, or an open one has expired | Exit code 1 with the offsets, at every start until an operator accepts the loss. The events are gone: the feed has released them. |
| No `Read`, and an `earlier` range | Exit code 1; with the permission, the next start repairs it. |
| No `Read`, and a lost abort marker | The session does not start while a stable offset is stuck at an unknown record. |
| The cursor's marker is lost, and its events are unreadable | A record outside any transaction (`CONSUMER/committed`) confirms the cursor. |

- **Tests.** `KafkaLostCommitIT` has four more cases, with expiry and with ACLs. The lost abort marker without `Read`, and compaction, have no test.
- **Changed tests.** That class and `relay_loses_events_after_lost_commit_marker.py` killed the relay at its next commit, which can now be
  the one without events. They now wait for a commit with new events, so that the abort still discards records.
- **Cost.** At least four more round trips for each page; not measured. If transactional producers share the topic, their open transactions look
  like lost markers: pages take a second transaction, a restart can need `Read`, and one after the retention can stop although nothing was lost.
- **Limit.** Brokers before 3.0 cannot show that the cursor's marker is lost, so it gets no confirmation there. None was run.
- **Rejected on paper.** Requiring `Read` at every start stops all relays with the released minimum of permissions. Copies of unstable
  events do not fit the cursor topic's limit of 1 MiB.

After 0.3.0, [another design](../kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
