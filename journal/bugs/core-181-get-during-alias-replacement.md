# core-181: a get through an alias answered `index_not_found_exception` while the alias was replaced atomically

A model tester found this regression of the fix of cluster-17 on real processes. No release has it.

- **Symptom.** One `POST /_aliases` had `add` and `remove_index`. The second round of a large get, or an `_mget` whose other item fetched the newer state, got a 404.
- **Cause.** `ShardBatches.groupByShard` fails a get whose index has no route, and puts it in no batch. Since cluster-17, only the gets of a batch were resolved again.
- **Fix.** `GetCoordinator.sendGets` resolves those gets again too, without waiting for a shard. Writes examine all their items.
- **Test.** `StaleNodeTest.multiGetResolvesAnAliasAgainIfAnotherItemFetchesTheDeletionOfItsIndex` failed without the fix.
  The scripts are `metadata/get_through_alias_misses_replaced_index.py` and `metadata/mget_through_alias_misses_replaced_index.py`.
- **Cost.** None.
