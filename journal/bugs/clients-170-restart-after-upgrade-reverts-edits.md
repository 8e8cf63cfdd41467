# clients-170: `load --restart` reverts the edits of a file without ids that 0.4.0 loaded into a `search_as_you_type`, `completion` or `rank_feature` field

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Symptom.** Every document is replaced, with exit code 0. An edited price returns to its former value, and each row has a second event.
- **Cause**, read in the code. Since 15f5cecc, `LoadMappings.getDigest` hashes the conversion type of those fields. `DerivedIdPlanner.beginLoad` takes the other
  digest for a changed type.
- **Fix.** `CsvColumns.findColumnTypes` reports the mapped type again, so the digest equals that of 0.4.0. `matchesDigest` also accepts a digest without a column that has only null markers, which 0.4.0 left out for these types. A digest that an unreleased build stored for them no longer matches.
- **Test.** `LoadMappingsTest` failed without the fix. The reproduction is `load/restart_after_upgrade_reverts_edits.py`.
