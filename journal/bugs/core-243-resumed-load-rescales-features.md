# core-243: a resumed load of 0.4.0 changed the scale of a `rank_feature` without a warning

A model tester found it on real processes. No release has it.

- **Symptom.** 50 cells `1.234` and one `1.234.567` gave 30 documents with 1.234 and 20 with 1234, with exit code 0.
- **Cause.** `CsvColumns.isReinterpreted` listed the values and options that give another result than in 0.4.0, and missed an inferred thousands separator. It also missed `1 234`, and the types of [clients-233](clients-233-resumed-load-keeps-placeholders.md).
- **Fix.** The mapped type decides, and not the values. Each column whose type had no conversion in 0.4.0 is in the digest, and a load of that release keeps sending it as text.
- **Same mistake elsewhere.** The new conversion of such a column could refuse the resumption, as for `1.234` alone in a file with semicolons, and the option that it named was refused as another option. That error now stops only a new load.
- **Test.** `LoadMappingsTest.aLoadOfAnEarlierReleaseKeepsItsConversionOfEachType` and `anAmbiguousValueThatAnEarlierReleaseDidNotConvertStopsOnlyANewLoad` failed without the fix. The script is `load/resumed_load_rescales_rank_features.py`.
- **Cost.** The warning also names a column whose values both conversions read alike. The loader of 0.4.0 refuses to resume a load of this release with such a column. The remaining rows keep the reading of 0.4.0, by which the server rejects `1.234.567`.
- **Rejected on paper.** Comparing both conversions of every cell is exact, but needs another pass over the file before the digest is known.
