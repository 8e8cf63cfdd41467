# clients-231: a resumed load of 0.4.0 reports a saved row as rejected, and its correction doubles it

Open. A model tester found it on real processes. The cause was read in the code, and the script is expected to fail.

- Severity: medium-low (a doubled document). Also at 5b848c44; 9d461be3 leaves it. New since 0.4.0.
- Promise: C7; docs/load.md: "no document and no feed event is doubled", and a load of 0.4.0 "keeps its reading".
- Trigger: 0.4.0's load of a file without ids is killed. Its batch in flight was saved, with a row that 0.4.0 accepts and this build rejects (a surplus empty cell). The operator resumes, corrects the file of rejected rows, and loads it with `--append`, as printed.
- Cause: `BatchWriter.reportRejections` looks for existing documents only if `isRestart()`, not for a resumed batch.
- Script: `load/upgraded_load_rejects_saved_row.py`
- `VIOLATION: exit code 0, and the row reported as rejected has 2 documents`
