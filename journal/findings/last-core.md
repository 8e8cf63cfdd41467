# Last findings: the core

A model tested commit 3bccdf41 on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

Every control passes, and 0.2.0 has every find too (`--previous`). Each cause was read in the code and agrees with its control; none was
confirmed with a patched build.

## core-24: after an alias switch, a new write gets a 200 and is not applied

- Promises: W1, W5 ("with another document it is an independent write").
- Trigger (plain use): a client writes each edit to the old index and through the alias, under the edit's one key, as in a migration that
  keeps the old index current for a rollback. The same dual write works before the switch.
- Effect: the write through the alias returns the old index's response (`_index` names it). The live index keeps the old value and has no
  event. The key is a UUIDv7 from after the switch. By the code this lasts for the retention, 24 h.
- Caveat: docs/cluster.md says "A key has one outcome for all indices that an alias has written to", so this may be intended. docs/api.md
  says that a key is scoped to one document, and no known issue names the case.
- Cause: `FormerOutcomeFinder` accepts any outcome in the former index, also one logged after its fence and under its own name.
- Script: `retries/dual_write_is_dropped_after_alias_switch.py`, 2 of 2.
  `the write of price 80 through the alias has status 200, but a get returns 100, and the feed has 1 of 2 events`

## core-22: a UUIDv7 retry writes again once an index has the alias's name

- Promises: B2, H11; docs/cluster.md#retries-across-a-switch promises a 422 for a UUIDv7 after the former index's deletion. Narrower than J3.
- Trigger (plain use): an alias is removed, an index takes its name (by `PUT` or by any write), and the former index is deleted.
- Effect: the retry of a saved write is applied again, over a later write.
- Cause: `WriteHistoryPlanner.deriveHistory` returns a `keyTimeFloor` of 0 if no former index remains and an index has the name.
- Script: `retries/retry_doubles_after_index_replaces_alias.py`, 2 of 2.
  `the retry has status 200 instead of 422, and the price is 100, not 80`

## core-23: a small bulk with new dynamic fields on many shards times out on a healthy cluster

- Promises: none exactly; the nearest are W14 and B9 (64 and 128 shards). No acknowledged write is lost.
- Trigger (plain use): 1,000 one-field documents with 200 new fields in all; three idle nodes with two cores each.
- Effect: on 128 shards about 80% of the items get 500 `outcome_unknown_exception` after 10 s. On 64 shards, by hand, one bulk took 5 s and
  the next failed 113 items. With the fields mapped first, it takes under 1 s.
- Cause: each shard proposes its own next version in `MetadataMappingRegistry.compareAndSet`. One wins per round; all others log the winner,
  evaluate again and propose again (`WriteQueue.awaitFields`). The rounds grow with the shards, and the work with their square.
- Script: `writes/new_fields_on_many_shards_time_out.py`.
  `a bulk of 1,000 documents with 200 new fields has statuses {201: 205, 500: 795} after 10.1 s`

## core-25: on links of 100 Mbit/s, one 7 KB bulk causes dozens of elections and times out

- Promises: W14, L6. No acknowledged write is lost.
- Trigger (slow links): 150 updates of one 50 KB document in a bulk. A single 4 MB document caused 11 elections (once).
- Effect: all items get 504; the retry succeeded on this build and failed on 0.2.0. Writes to another index wait up to 1.5 s. At 500 Mbit/s
  per connection there were 2 elections and no error.
- Cause: all items of one id share a log entry of up to 16 MiB (`ClientEntryBuilder.MAX_BYTES_PER_DOCUMENT`), which is one message.
  `Outbox` sends all groups' heartbeats in the same lane, so its transfer outlasts their election timeouts; the coordinator then resends it.
  The control raises `heartbeat-interval` on the same links. docs/configuration.md advises that only for long round trips or pauses.
- Script: `core/large_entry_on_slow_link_causes_elections.py`.
  `a bulk of 7200 bytes and its retry have statuses [{504}, {200}], with 72 elections`

## core-26: with `refresh_interval: -1`, expired outcomes stay on disk (an earlier lead)

- Promise: docs/storage.md#outcomes ("up to 1.25 retentions plus ten minutes, or while an older point in time is open").
- Trigger (plain use): continuous writes without a refresh. The node's clock was accelerated by `fast_clock_shim.c`.
- Effect: the store keeps every outcome: 303 MiB against 65 MiB in the control. By the code, any refresh ends it, also the daily repair's.
- Cause: `ViewMaintainer.confirm` replaces an old view only if it is unchanged. Its snapshot holds back
  `RocksDocumentStore.purgeDroppedPartitions`, also for partitions that began after it.
- Script: `history/disabled_refresh_retains_outcomes.py`. `after 600 keyless updates of one document, its store has 303 MiB`

## core-27: a consumer's repeated `PUT` gets a 400 once its alias has a second index (minor)

- Promise: F1. Trigger (plain use): an index is added to the alias for searches; the consumer's index stays the write index.
- Effect: an application that creates its consumer at each start gets a 400, although the consumer is `running`.
- Cause: `CreateConsumer.apply` calls `resolveSingleOrRestoring` before it looks for the existing consumer.
- Script: `feed/repeated_put_fails_after_alias_gains_index.py`. `the repeated PUT of a running consumer gets 400`

## core-28: `multi_match` multiplies the boosts of a field that is listed twice (minor; an earlier lead)

- Promise: S4. Trigger (plain use): `"fields": ["title^2", "title^2", "brand^3"]`. The script's check passes on OpenSearch 3.5.0.
  The scores of `simple_query_string` differ likewise.
- Cause: `MatchCompiler.resolveFields` multiplies for identical patterns too, not only for different ones.
- Script: `search/repeated_field_multiplies_boosts.py`. `the fields [...] rank the hits as ['title', 'brand']`
