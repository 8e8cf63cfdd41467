# Lost Kafka markers whose evidence expires

Fault tests of the [one-page design](kafka-one-unconfirmed-page.md) on real brokers found three cases in which Kafka removes something that the repair needs.

## The producer id expires

Kafka lost the marker of a page that did not count as committed, and the transactional id expired while the relay was down. The next relay had a
new producer id, and took the open transaction for another program's. It wrote behind it and released history: 15 events were acknowledged, none
was readable, and nothing was logged. An open session record in the cursor topic made it retry for ever instead.

| Option | Result |
|---|---|
| Abort a transaction that no coordinator lists | The list omits ids without the `Describe` permission, so this could abort another program's transaction. |
| Abort one that is older than the maximum timeout | Depends on clocks, and would discard another program's committed records. |
| Wait for all transactions that are open at the start | Safe, but repairs nothing, and every restart waits for other producers. |
| Match the offsets record of the aborted page | A relay that is killed earlier has not written it. |
| Put the producer id in a header of each cursor record | Chosen. That record is durable before the page's events. The id is read after each commit, because an epoch overflow changes it. |

The abort precedes the next cursor, which replaces the record of the id. A session record is recognized by its key. The probe records of a
first start have no cursor, and are not recognized after an expiry.

## Compaction removes an aborted cursor

The relay repairs a cursor's lost marker by confirming its offset and aborting it. With `segment.ms=1000`, compaction removed that record before a
later session had replaced it. Every start then exited, and the advice in the message would have repeated a page. Default settings allow that whenever a segment rolls.

Writing the cursor again under its own key, outside a transaction, would let a fenced relay move it backwards. The confirmation therefore has a copy
of the cursor and its offsets, which counts only for the confirmed offset. With the same faults, all 67,423 events then arrived once through 21 lost markers.

## An operator aborts a committed transaction

If its records also expire before the relay starts, the relay takes them as delivered (`relay-1`, `manual_abort_and_expiry_lose_events.py`). It could refuse every
expired page that the consumer has not committed. But that describes each busy relay that is killed and stays down beyond the retention, and
the operator could not answer the question either. This remains a limit.

## Throughput against 0.3.0

One node with 4 shards, one broker with 8 partitions, and 1 million events of 564 bytes with Pareto-distributed ids, on 32 otherwise idle AMD EPYC cores.
The runs alternated, and each topic had every event once.

| Relay | Events/s | CPU seconds |
|---|---|---|
| 8f3444c5 | 63,908; 90,959; 102,387 | 26.8; 25.2; 22.0 |
| 3d69d800 | 92,363; 93,051; 94,353 | 25.1; 24.6; 24.6 |

There is no measurable difference. At a load average of 40 to 60, runs with 400,000 events had suggested one (50,000 to 98,000 against 59,000 to 62,000).
The suspected compression of a page's event ids takes about 3 ms in zlib, and was left alone.
