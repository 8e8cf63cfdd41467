# core-200: a planned stop beside a full voter does not hand over if the successor is below 512 MiB

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium-low (no gets, searches or feeds while the node is stopped; no loss). A gap in e7d57cc6, not a regression: 0.4.0 fails too.
  It has J29's effect, but the README now limits J29 to a leader that "crashes or is killed". The runbook does say to stop no other node.
- Promise: docs/storage.md#full-disk ("A leader that is stopped with SIGTERM beside a voter below 512 MiB first hands over"), L7.
- Trigger: n2 is full and lags, n1 has 400 MiB, and n0, which therefore leads every shard, gets SIGTERM.
- Cause: `Leader.startTransfer` returns false if `getOwnFitness().isBetterThan(progress.getFitness())`, and `ReplicaHandle.prepareStop` then
  returns at once. Read in the code: it also returns at once if a transfer is running, and never repeats one that timed out. A fix must keep
  `transferIfStalled` on n1 from returning the leadership to the stopping node.
- Script: `disks/planned_stop_beside_low_successor.py` (2 of 2 runs; `--control` leaves n1 1 GiB and passes).
- `VIOLATION: 15 s after SIGTERM of n0, although two nodes run: ['GET /listings/_doc/L1?timeout=3s: 503', 'POST /listings/_search?timeout=3s: 503', 'POST /_feed/audit/_read: unavailable_ranges']`
