# operations-116: a backup during the documented alias switch restores an alias without any consumer

A model tester found it on real processes.

- Severity: medium (all later writes through the alias miss the feed, without a notice). Each half is documented, but not their result.
- Promise: P2, O6 ("They receive every write after the restore"); docs/cluster.md#consumers-of-an-alias ("To miss no write, create a consumer of the new index before the switch").
- Trigger: during a backup, create `pricing-2` on the new index, move the alias, and delete the drained `pricing-1`. Restore.
- Cause: the backup has the aliases of its start and the consumers of its end. `ConsumerBackup.retainMovedConsumers` keeps a deleted consumer only if a successor has the same name, which the documented procedure rules out. The source never had this state.
- Script: `backup/backup_during_switch_leaves_alias_without_consumer.py`
- `VIOLATION: after the restore, 0 of 100 writes through the alias reach any feed; consumers {'pricing-2': 'running'}, health yellow` (yellow only because it is one node)
- Fix: The backup keeps a deleted consumer if any alias of its index has other members or flags than at the start. That replaces the search for a successor of the same name.
- Test: the script.
- Cost: a consumer that was deleted for another reason during a switch is restored too, paused. `backup` names it.
