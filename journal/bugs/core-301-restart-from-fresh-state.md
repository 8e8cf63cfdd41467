# core-301: `--restart` from a new state directory omits the check of rows with keys if the file has changed

A model tester found it on real processes.

- Severity: a wrong value with exit code 0 and "3 written", with plain use (a job in a fresh container, whose file has gained rows).
- Promise: C8 (file order per id), and docs/load.md: with `--restart`, "the load is refused if a row with a key follows one of the same id without a key".
- Trigger: load `index L1 {price: 100}` without a key and `update L1 {price: 80}` with one. Append a row, and load with `--restart` and another `--state-directory`. L1 ends with the price 100. The first state directory refuses the same command.
- Cause: cli/src/main/java/io/cedarline/cli/load/OwnIdPlanner.java:48 checks only if a record or checkpoint shows an earlier load, or the index is restored. The fix of clients-265 covers only the last case. By the code, a deleted record and a renamed, changed file have the same gap.
- Remedy: check whenever `restarts` is set, unless the index has no documents. Without `--restart`, such a file is reverted too; that needs a check of replayed rows, or a line in the documents.
- d1ffc035: has it.
- Script: `load/restart_from_fresh_state_reverts_rows.py`
- `VIOLATION: --restart exited with 0; L1 is {'price': 100}, expected the price 80`
- Fix: `--restart` runs the check in every index that has the record of a load. Counting its documents was tried first: that added a refresh, which failed `LoadIT`, and missed core-321. Cost: it also refuses a new file of that form there. Without `--restart`, such a changed file from a new state directory is still taken for new; see clients-267. The script failed without the fix.
