# clients-183: a resumed NDJSON load put an earlier row on top of a later one

Found by a model tester, on real processes.

- **Symptom.** A row was rejected for `20240131`, a later row of its id was saved, and the load was killed. After a rollover to `basic_date`, the resumed batch wrote the earlier row.
- **Cause.** The digest of the mappings had no date format, although the format decides which rows the loader rejects.
- **Fix.** For a file with ids, the digest has the sampled numbers that the format rejects, ten for each count of digits. The pattern itself would change when a new field is mapped, and stop the load.
  A file without ids has no order to lose, and another digest would make `--restart` replace its edited documents. The digest without those numbers is still accepted, because release 0.4.0 stored it.
- **Test.** `LoadMappingsTest.aFormatThatAcceptsARejectedDateChangesTheDigestOfRowsWithIds`, and `load/resumed_load_reorders_rows_after_new_date_format.py`.
- **Cost and limits.** After such a rollover, the load needs `--restart`. A load that began with 0.4.0 keeps its digest, so a second interruption of it is not covered.
