# clients-181: rows whose id was `NA`, or a marker in NDJSON, overwrote each other

Found by a model tester, on real processes.

- **Symptom.** Ten rows with the id `NA`, as R writes a missing value, gave one document and exit code 0. So did `"NULL"` and `"4.00638E+12"` in NDJSON.
- **Cause.** `NA` was exempt because it is also a real id, and NDJSON had no check.
- **Fix.** `PlaceholderIds` finds such ids that repeat within the file, and their rows are rejected. Rejecting every occurrence would refuse Namibia in a table of countries, and a user named `nan`.
- **Test.** `RecordBoundariesTest.rowsThatShareAMissingOrRoundedIdAreRejected`, and `load/load_overwrites_rows_with_missing_ids.py`.
- **Cost and limits.** A change log with several rows for the real id `NA` needs action lines, whose ids are not checked. A single such row in each of two files still writes one document.
