# clients-233: a resumed load of 0.4.0 keeps cells that 0.4.0 dropped

A model read it in the code while it fixed clients-232, and a script confirmed it.

- **Symptom.** Of 50 cells `n/a` in a `search_as_you_type` column, 30 are absent and 20 are stored, with exit code 0.
- **Cause.** The fix of connectors-5 keeps the text of such columns, also in the remaining rows of a load that 0.4.0 began.
- **Fix.** The rule of [core-243](core-243-resumed-load-rescales-features.md) covers these types.
- **Cost.** The remaining rows of such a load lose those cells too, and are in NFKC. A warning names the columns.
- **Test.** `LoadMappingsTest.aLoadOfAnEarlierReleaseKeepsItsConversionOfEachType` failed without the fix. The script is `load/upgraded_load_keeps_dropped_placeholders.py`.
