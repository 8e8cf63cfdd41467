# core-88: a restore counted each keyed task twice

A model tester found it: after a restore of 2,500 tasks, every new keyed request got 429.

- **Cause.** The limit counted restored tasks beside their originals.
- **Fix.** From feature level 4, it counts distinct keys. See [the design](../by-query-backup.md#the-replay-was-too-general).
- **Test.** `restore_exhausts_keyed_task_limit.py`.
- **Cost.** Each restore still adds its copies to the cluster state until their retention ends.
