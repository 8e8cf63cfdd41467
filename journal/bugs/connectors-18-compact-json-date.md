# connectors-18: `20240131` in NDJSON was loaded as a time in 1970

Found by a tester, which is a model, with `load/load_reads_compact_json_date_as_1970.py`.

The default format reads any number as epoch milliseconds, and only CSV cells were checked.

The rule for CSV rejects every number without 12 or 13 digits. In JSON that would reject the milliseconds of every date before 1973. So a row is rejected only for a compact date, or for 5 to 10 digits
that are no midnight, and only if no calendar alternative of the format reads the value. It costs the true milliseconds of times before 27 April 1970, which need the format `epoch_millis`.
The test is `ExactValuesTest.aJsonNumberIsNoTimeIn1970UnlessItsFormatSaysSo`.
