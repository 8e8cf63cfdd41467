# core-181: a get or `_mget` through an alias answers `index_not_found_exception` while the alias is replaced atomically

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium (wrong answer: a 404 for a document that exists under the alias at every moment; new since 0.4.0 and since 5b848c44).
- Promise: S1, H9; docs/fences.md ("a request that starts afterwards is served under the new state or gets a 503").
- Trigger: one `POST /_aliases` with `add` and `remove_index`, and either
  (a) a get of a document over 16 KiB (a deferred get), whose first answer is delayed by 140 ms (shown with `number_of_replicas: 0`), or
  (b) an `_mget`, sent after the acknowledgement to a node that was cut off, which also names an index that this node does not know yet. Any document size, default replicas.
- Cause: **8f0bc9e9**. `ShardBatches.groupByShard` fails a get whose index has no route with `INDEX_NOT_FOUND`, and puts it in no batch. `GetCoordinator.sendGets` now calls `repeatGets` only for the batches, so that get is never resolved again. Before, `repeatFencedGets` examined all gets. (In (a), a `STALE_METADATA` refusal of the second round is still repeated.)
- Scripts: `metadata/get_through_alias_misses_replaced_index.py` (a), `mget_through_alias_misses_replaced_index.py` (b). Both controls pass. Both pass on 5b848c44 (`EXECUTABLE=`), and (b) was also run on 0.4.0 and passes. Without a delay, about 10,000 reads during 60 switches did not hit it.
- `VIOLATION: 5 of 5 gets through the alias got 404 index_not_found_exception`
- `VIOLATION: the item of the alias got index_not_found_exception: the index with UUID [29fdf92d-d99d-e04f-87d0-5d8fcd03b57a] was deleted`
