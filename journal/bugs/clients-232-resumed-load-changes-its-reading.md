# clients-232: a resumed load of 0.4.0 changed its reading in the middle of the file

A model tester found it on real processes. No release has it.

- **Symptom.** Fifty equal cells gave 30 documents with `01/02/2024` and 20 with `02/01/2024`, with exit code 0.
- **Cause.** Release 0.4.0 ignored `--date-format` for a field with a `format`, and decimal separators for a `rank_feature` (connectors-8 and 9). Their fixes changed the bytes of rows,
  but not the digest that promises equal bytes, so a load's record did not say which conversion it had.
- **Fix.** The digest covers the names of such columns, if a file has any. A load with the earlier digest passes them unconverted, and warns. So does a restart that only creates its missing documents.
- **Rejected.** Refusing the resumption and advising `--restart`, which doubles the events of the saved rows (clients-202).
- **Test.** `LoadMappingsTest.onlyALoadOfAnEarlierReleaseIgnoresAnOption` fails in both cases if the digest omits those names, and also if a load with the earlier digest converts the columns. The script is `load/upgraded_load_changes_its_reading.py`.
- **Cost.** The remaining rows keep the misreading of 0.4.0. The loader of 0.4.0 refuses to resume such a load of this release, instead of changing its reading.
