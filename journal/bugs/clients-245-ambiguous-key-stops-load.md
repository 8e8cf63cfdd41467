# clients-245: one row with an ambiguous key stops a load at every run

A model tester found it on real processes.

- Severity: low (a stall with wrong advice; nothing is lost or doubled).
- Promise: C8, docs/load.md: "A bad row is reported with its line and saved in a file, and the others are loaded."
- Trigger: no fault. A file with keyed items is loaded into `listings-1` by its name. The alias moves to `listings-2`. The next file, which repeats one keyed item, is loaded through the alias.
- Result: that item gets 422 `idempotency_key_ambiguous_exception`. Each run exits with 1 and "Run the same command again to resume", and no later batch is loaded (7,999 of 10,000 new rows), for as long as the key is retained. A numeric `index_uuid` in an action line also exits with 1 and that advice (seen once; a string is rejected).
- Cause: cli/src/main/java/io/cedarline/cli/load/BulkSender.java:64-98. The Java client reports that 422 as `Unknown`. `sendItems` rejects such a row for `idempotency_key_expired_exception`, but has no case for this type, and so throws.
- Release 0.4.0 has the same cases (read, not run).
- Script: `load/load_stalls_at_ambiguous_key.py`
- `VIOLATION: two runs exited with [1, 1], and 7999 of the 10000 new rows are loaded`
- Fix: such a row is rejected with the server's reason, like one with an expired key, and the load continues. The script failed without it.
- Cost: none.
