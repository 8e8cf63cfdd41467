# clients-90: a resumed load ignored a corrected mapping

- **Found by** a model tester of the clients. A strict index got a keyword field during an interruption, and the load still sent `1.10` as 1.1.
- **Cause.** Since clients-2, the checkpoint's column types took precedence over every mapping.
- **Fix.** Where dynamic mapping is off, the mapping has precedence. A row in flight whose key gets a 422 is resent under the checkpoint's types, to get its outcome.
- **Test.** `LoadIdentityIT.aResumedLoadConvertsAColumnByTheMappingThatTheUserHasAdded` and `load_resume_ignores_new_mapping.py`.
- **Cost.** After a second interruption in the same batch, its saved rows can be reported as rejected.
- **Rejected on paper.** Precedence for every mapping: a date that the load's own rows mapped through a template has a `format`, so later cells would be sent unconverted, and rejected.
- **Limit.** With dynamic mapping, a load keeps its types through a rollover, whether or not it is interrupted.
