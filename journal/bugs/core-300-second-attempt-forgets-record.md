# core-300: one repetition of a refused `load` undoes the fix of clients-260

A model tester found it on real processes.

- Severity: doubled events and a reverted edit, with exit code 0. It takes an outage of the metadata majority, and a user who follows both pieces of advice in the message.
- Promise: C7, B2.
- Trigger: the request that stores record X times out (504). The message says "Run the same command again", and the second run gets a 503. The third passes `--allow-unrecorded`, and loads the file.
  After the outage X commits, with progress at row 0. The run that should record the load exits with 1 ("a command with another state directory has begun to load it again", which is false), and advises `--restart`.
  A run from another state directory writes all rows again: 2 rows and 1 edit have 5 events, and the edit is reverted.
- Cause: cli/src/main/java/io/cedarline/cli/load/OwnIdPlanner.java:51 reuses a rowless record only with `allowsUnrecorded`. The second run creates record Y, whose checkpoint replaces that of X, so the third reuses Y.
- Remedy: reuse the rowless record whenever `previous == null`, whatever the flag.
- d1ffc035: does not have it (the same script passes). This build failed in both runs, and `--control` passes.
- Script: `load/second_attempt_forgets_late_record.py`
- `VIOLATION: 2 rows and 1 edit have 5 events; A is {'price': 1}; the runs after the outage exited with [1, 0]`
- Fix: the rowless record is reused whatever the options. Cost: none. The script failed without the fix.
