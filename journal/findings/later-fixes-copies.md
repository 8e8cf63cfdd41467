# Later findings: the fixes of copies and disk errors

A model tested these fixes on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

All runs used 0a9f6e42. Counts of runs, controls and 0.2.0 are under "Runs"; a find without an entry there is unrepeated.

## identity-11: an empty node of a copied cluster joins the original, and terminates the original's nodes
- Promise: R9, B1; docs/cluster.md "A copy of a cluster thus stays apart from the original if all its nodes are seeds".
- Trigger (operator use plus one stopped node): n2 of the original is down, so only n0 and n1 are copied and the copy's n2 starts empty. All three are seeds at new ports. The copy's n1 starts 5 s later.
- Effect: the original's n0 exits with 70, and a write to the original gets 503.
- Cause (read in the code): 8efabcf7 marks inherited addresses only in IdentityAdmission's constructor, from the local disk. The empty node fetches the copied state from n0, so nothing is marked,
  and listPublishedAddresses lets it replace the seed address of n1 with the original's. Its handshake carries the superseded id of the original n0. AddressFinder can then pass that address on to the other copies.
  Possible fix: a node that joins also marks each address of its first state that differs from the address of that node in its seeds (AddressFinder still finds really moved seeds).
- Script: operations/empty_node_of_copy_joins_original.py.

## identity-12: one I/O error in the flush of a split stops both children until a restart
- Promise: R15, H3; docs/recovery.md "After an I/O error it reopens in 30 s".
- Trigger (ordinary fault, narrow window): one EIO in the parent's last flush, during a reshard under writes, on a sole replica.
- Effect: both children fail, and fail again at each reopening. After 70 s the reshard is incomplete, writes get 503, and health is red.
- Cause: ba2f3b31 checks needsReopening only for the shard's own directory. In DocumentStores.open, a child has none, so it calls source::exportTo on the parent's store, which keeps RocksDB's error.
  Fix: apply the needsReopening/moveTo step to findSource(shard), under a lock, because both siblings open at once.
- Script: core/flush_error_in_split_stops_shard.py. An incomplete fix, not a regression. An error in the flush before the split recovers after 30 s.

identity-11 has repeated.
