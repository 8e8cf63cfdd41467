# core-305: a rejected row hides a row with a key from the check of `--restart`

A model tester found it on real processes.

- Severity: a wrong value without a fault, but only for a file that mixes rows with and without keys and has a bad row. It is a remainder of clients-263.
- Promise: C8, and docs/load.md (`--restart` is refused if a row with a key is followed by an `update` without one).
- Trigger: `index L1 {stock: 10}` with a key, `index L1 {stock: "many"}` without one (rejected), and `update L1` with `stock -= 3`. The first load leaves 7. `--restart` is accepted, and leaves 4.
- Cause: cli/src/main/java/io/cedarline/cli/load/RestartCheck.java:68 removes the id from `keyedIdHashes` at any keyless `index` or `delete`, although the server may reject that row (mappings, `if_seq_no`, an external version).
- Remedy: delete that line, which also matches the documented rule.
- d1ffc035: has it.
- Script: `load/restart_after_rejected_row_repeats_script.py`
- `VIOLATION: --restart exited with 3; L1 is {'stock': 4}, expected the stock 7`
- Fix: a row without a key no longer clears its id from the check. Cost: such a file cannot be restarted with its keys, even if that row is valid. The script failed without the fix.
