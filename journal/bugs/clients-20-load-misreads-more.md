# clients-20: load misread five more kinds of input

- **Found by** a model tester of the clients and connectors. Each gave exit code 0 without a warning.
- **Cause.** Literal quotes in TSV enclosed whole rows; ids such as `NULL` and `4.00638E+12` merged rows; `upsert` was not profiled; a null `_id`
  counted as an id; coordinates were matched in one letter case only.
- **Fix.** The first stops the load, and the second rejects the row. The others are read as written.
- **Test.** `InputTest`: `refusesLiteralQuotesThatEncloseRowsOfATsvFile`, `rejectsIdsThatWouldMergeRows`, `profilesUpserts`,
  `aNullIdInAnActionLineIsNoId`, `coordinatesMatchInAnyLetterCase`.
- **Cost.** A TSV value that really has line breaks and a row's worth of tabs needs another delimiter, and an id `NULL` needs NDJSON.
- **Rejected on paper.** Reading TSV without quotes: spreadsheets write them.
