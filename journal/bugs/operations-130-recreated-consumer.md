# operations-130: a backup keeps a deleted consumer instead of its live successor on the same index

A model tester found it on real processes.

- Severity: medium-low (unread events are lost at a restore; two ordinary changes during one backup). Regression by **6e5e1da5**.
- Promise: P2, O6 (a backup has the undelivered events).
- Trigger: during a backup, consumer `audit` is deleted and created again on the same index, and an unrelated index joins a read alias of that index. No write alias moves.
- Cause: `BackupCommand.addConsumers` takes every deleted consumer for moved if any alias of its index changed, and `ConsumerBackup.addTo` then drops the successor of that name together with its copied backlog. `backup` exits with 0 and prints a note about a "switch"; `restore` says that the undelivered events are unknown. A successor on the same index should win.
- Script: `backup/backup_replaces_recreated_consumer.py`
- `VIOLATION: the restored index has 100 unread writes, but consumer audit gets 0 events, and has the deleted consumer's origins ['client']`
- Fix: A deleted consumer is kept only if its index has no consumer of that name.
- Test: the script.
- Cost: none.
