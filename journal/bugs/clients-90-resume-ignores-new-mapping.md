# clients-90: a resumed load ignored a corrected mapping

- **Found by** a model tester of the clients. A strict index got a keyword field during an interruption, and the load still sent `1.10` as 1.1.
- **Cause.** Since clients-2, the checkpoint's column types took precedence over every mapping.
- **Status.** Open. `load_resume_ignores_new_mapping.py` is an expected failure.
- **Failed attempt.** Where dynamic mapping was off, the mapping got precedence, and a row in flight whose key got a 422 was resent under the checkpoint's types.
  That misread dates (clients-104), doubled rows (clients-105) and reordered the rows of one id (clients-106), and was undone.
- **No stop.** A load cannot tell the user's mapping from one that its rows made. A stop would also leave no way on, since `--restart` resumes an unfinished load.
- **Rejected on paper.** Precedence for every mapping: a date that the load's own rows mapped through a template has a `format`, so later cells would be sent unconverted, and rejected.
- **Limit.** A load also keeps its types through a rollover, whether or not it is interrupted.
- **Outcome.** See [the redesign](../load-types.md). Every column is mapped before the first row, so a later change is the user's. The load stops, and `--restart` rewrites the rows. Test: `LoadTypesIT.stopsBeforeResumingAfterARollover`.
