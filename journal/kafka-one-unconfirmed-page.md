# The relay has at most one unconfirmed page

## Problem

Kafka 4.4.0 [loses transaction markers](kafka-lost-markers.md). Release 0.3.0 answered with three guesses, and each had a failing script.

| Guess | Result |
|---|---|
| A later commit will deliver open records, so the feed may release them | [J7](bugs/J7-lost-commit-marker.md): they expired first, and were lost. |
| Records behind the last stable offset may lack their marker | [clients-68](bugs/clients-68-relay-reports-false-loss.md): another producer's transaction caused a false report of loss. |
| The coordinator's epoch tells the outcome of an open transaction; otherwise exit | [clients-130](bugs/clients-130-false-lost-marker.md): a deposed leader's transaction caused a false exit. |

Two more came from trusting brokers: ListOffsets showed whether a topic was empty ([clients-1](bugs/clients-1-stale-cursor.md)), and brokers
before 3.0 were used without the checks ([clients-4](bugs/clients-4-late-commit-request.md)).

## Design

`PageWriter` returns only once every partition has the marker. Otherwise the session ends, before the feed is committed. So only the latest
page can be undelivered, and the feed still has it.

`SessionRecovery` aborts every open transaction of the relay, whatever its outcome was, by writing one record to the partition and aborting
that. It then reads which of the latest page's ranges are visible, and writes the others again. No outcome is inferred. Before an abort, it
commits the list of ranges that it is about to discard, because aborted records that have expired look like delivered ones.

A wrong report from a broker can now only cause another session. Each session has new clients, because a deposed leader returns no error that
would refresh their metadata.

## Options

All but the chosen ones were rejected on paper.

| Question | Option | Decision |
|---|---|---|
| Expired records | Keep writing pages, and hold the feed from the first open one | Needs a start cursor for each partition, and a partly expired range must be aborted anyway. A pull snapshot advances only on commits, so it could wait for ever. |
| | Copy open events to the compacted topic | The relay learns of the loss only when the partition has a leader again, and may be dead by then. |
| | Read the page from the feed again | Chosen. The copy from the log stays for the common case, and for the records of 0.3.0, whose history is released. |
| Where that page ends | A new `until` parameter of `_read` | Needs upgraded nodes, for one caller. |
| | The highest sequence number of each shard | Wrong after a split: both children read the parent's events, at different positions. |
| | The page's event ids, compressed | Chosen. |
| Another producer's open transaction | Wait for the last stable offset | Exact, but a foreign transaction of a minute would allow one page a minute. |
| | Ask a broker that has seen our epoch whether our transaction is open | Chosen, only while a foreign transaction holds that offset. As the only check it would save requests, but a deposed leader with an unreplicated marker can pass it. That remains possible on a shared topic, if the next leader fails too before the coordinator's retry. |
| Ending an open transaction | `Admin.abortTransaction` | Needs `Alter` on the cluster. Kept only for an expired producer id, which no new record can reach. |
| Is the topic empty? | Require `--accept-consumer` at every first start | Breaks the documented first start, and the flag would end up in service units. |
| | Write and abort a record in each partition | Chosen: an offset that all in-sync replicas acknowledged cannot come from a deposed leader. Skipped for a topic that the relay has just created. |
| No `Read` on the topic | Keep the degraded mode | It could only guess from stable offsets. `Read` is now required. |

## What cannot be known

If the cursor's own marker is lost, the relay dies before it notices, and the page's events expire, then Kafka has no trace of whether the
transaction committed. The relay checks that before it aborts the cursor, and exits with the remedy.

## Tests

`KafkaLostCommitIT`, `KafkaLostMarkerIT`, `KafkaRelayRestartIT`, `KafkaStaleRequestIT`, `CommitRecoveryIT`, and `relay_refuses_old_brokers.py`.
