# J13: three documented limits that were weaker than the promises

Known from a review of the documents against the promises.

## Fixed: added Kafka partitions reordered a document's events

The producer chose each key's partition from the topic's current count. The relay now chooses it from the count in a header of its cursor record, until
it is started with the new count in `--partitions`. Refusing to run was rejected on paper, because the relay would stop at some later restart.

The test is `KafkaRelayIT.usesAddedPartitionsOnlyWhenTheirCountIsPassed`. It costs 20 bytes per transaction. A relay of 0.2.0 ignores the header.

## Open: an isolated shard acknowledges writes after a fence override

A shard with a majority must take writes without the metadata group. Its nodes receive the same messages, none, whether that group is down or has
deleted the index beyond a partition. They must therefore acknowledge in both cases. A lease would end that, but also end writes during every outage of
the metadata group. The only other safe answer is to wait, which is the default; the override needs `accept_data_loss=true`.
Nothing was built. `overridden_fence_loses_writes.py` is an expected failure.

## Open: a sink is restored from before the retained history

The sink had reported those events as durable, and the shard has trimmed them, so no copy exists. Keeping them would need a log without a bound.
The shard stops and reports the gap, as `FeedServiceTest.sinkBelowTheTrimFloorFailsTheConsumer` shows.

## Outcome

Both arguments were checked again, and hold, so both cases are documented limits.

- The override: `acknowledged: false` has already told the operator that a shard may still take writes. Keeping the isolated shard's data after it
  returns would not help, because the index that those writes belong to was deleted on request.
- The restored sink: it has lost data that it reported as durable, which breaks the append rule. Nothing is skipped silently, and `_resolve` cannot
  adopt a position below the retained history. `index.feed.retention_bytes` sets how old a sink's backup may be.
