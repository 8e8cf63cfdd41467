# clients-243: a load with ids that was killed before its first batch could not resume from another machine

A model tester found it on real processes. No release has it.

- **Symptom.** Another state directory exited with 1 and asked for `--restart`, although no row was sent.
- **Cause.** Each first record of a file with ids was optional, and so had no progress ([clients-205](clients-205-late-load-record.md)).
- **Fix.** Since [clients-206](clients-206-load-without-metadata-majority.md) that record is required, so it has its progress from the start. The first version of that fix had kept the record without one.
- **Test.** `load/load_killed_before_first_batch_cannot_resume.py` failed without the fix, and runs in CI.
- **Cost.** With `--allow-unrecorded`, the record still has no progress before the first batch. If a refused run's record is stored late, and a run with that option has written rows meanwhile,
  another state directory resumes at the first row. That is within the option's documented limit.
