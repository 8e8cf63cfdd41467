# clients-171: an interrupted load of 0.4.0 with a `search_as_you_type`, `completion` or `rank_feature` column cannot resume, and the advised `--restart` doubles events

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** The load says that the mappings have changed, which is false. The advised `--restart` gives 80 events for 50 rows.
- **Cause**, read in the code. That of clients-170. `matchesDigest` does not accept the former digest.
- **Fix.** That of clients-170.
- **Test.** `LoadMappingsTest` failed without the fix. The reproduction is `load/upgraded_load_refuses_to_resume.py`.
