# Transaction markers that Kafka loses

## Problem

`KafkaRelayFaultIT.survivesKillsOfTheRelayTheBrokerAndANode` timed out once, on a busy shared machine. The first suspects
were recent changes: lag counting, ReadIndex before feed reads, cursor limits, fences and `TransactionLimits`. None was involved.
The log of the restarted Kafka 4.4.0 broker had the cause, at INFO level:

| Time | Broker |
|---|---|
| 45.9 s | Still starting, it rolls back the relay's transaction, which is older than its timeout of 20 s. |
| 47.8 s | Its partitions have no leader for 0.4 s. It logs `Couldn't find leader endpoint for partitions`, treats them as deleted, and skips all five abort markers. |
| 49.1 s | The transaction is `COMPLETE_ABORT` at the coordinator. |
| 52.0 s | The relay starts a new producer epoch, and no later one. |

The broker's restart must outlast the transaction timeout, which explains the dependence on load. Five copies of the test on
ten cores all failed with that line, an open transaction, a lag of 44,000 to 49,000 events, and a relay that was `waiting for
another producer's transaction` in the cursor topic. The transaction was its own. A third party's test notes identify the defect
as KAFKA-20734, in 4.3.0 and 4.4.0; the ticket itself was not read, and no other version was run.

`KafkaLostMarkerIT` loses markers deterministically, by keeping a second broker down until the transactions have aborted.
It showed a worse result than the hang. If only the event topic loses its marker, the relay continues, and its next commit
also commits the aborted records: 8,492 events for 7,980 edits.

## Options

| Option | Decision |
|---|---|
| Test with another broker version, or raise the transaction timeout | Rejected: users of 4.4.0 would still get the hang and the duplicates. |
| Abort every open transaction of the producer at a session's start | Rejected: commit markers are lost in the same way, so this would discard committed events. |
| Abort through a transaction with one dummy record for each partition | Needs no cluster permission, but needs a new epoch first, which erases the outcome. A crash in between would leave it unknown. |
| Read the outcome from the coordinator, and write the marker with `Admin.abortTransaction` before starting an epoch | Chosen. It is repeatable after a crash. With `transaction.version` 2, the producer epoch identifies the transaction. |

Where the outcome is unknown, the relay exits. A lost commit marker in the event topic only causes a warning: no client can
write one, so an operator could do nothing but abort, whereas the relay's next commit repairs it.

## Result

With the repair, five copies on ten cores all lost their five markers again, and all passed. All three cases of
`KafkaLostMarkerIT` fail without it. That test asserts that the markers were lost, so it needs another way to lose them once the
test broker has the fix.

Not solved here, but [later](bugs/J7-lost-commit-marker.md): an abort that follows a lost commit marker in the same partition discards committed records before the relay can
see them. Not run on a broker: lost commit markers (only `TransactionOutcomeTest`), ACLs, and `transaction.version` below 2.

After 0.3.0, [another design](kafka-one-unconfirmed-page.md) replaced this one, and ended the remaining cases.
