# clients-6: load misread ten kinds of input

- **Found by** a model tester of the clients and connectors. Each gave exit code 0 without a warning.
- **Cause.** Ten separate ones: a named zone and an unresolved `hh` time were dropped; 14 digits counted as epoch milliseconds; a column of `NA`
  counted as empty; only the UTF-8 byte order mark was skipped; column names were compared before they were resolved; any template turned
  off all mapping; the JDK takes a damaged gzip header for the end; unpaired surrogates were sent as `?`; NFKC turns superscripts into digits.
- **Fix.** Zones, `NA`, byte order marks and numbers beside an unrelated template are now read as written. The others reject the row or stop
  the load. The loader asks the server's own `DynamicTemplate` whether a template matches.
- **Test.** `InputTest`, from `aDateKeepsItsTimeAndZoneOrIsRejected` on.
- **Cost.** New refusals, also of padding after a gzip member and of a few epoch values in 1976. A row without an id that 0.2.0 misread can get
  another id at `--restart`, like an edited row.
- **Wrong guess.** A test expected `2024-01-31 10:30` with `hh:mm` to be rejected, but the ISO spelling reads it correctly.
- **Not changed.** In a file with commas, `45.000` is still 45 if only another column proves a decimal comma.
- **Second fix.** A resumed load of 0.2.0 kept omitting a column of `NA`. Under [the design](../load-identity.md), its remaining rows have it. Test: `LoadIdentityIT.aLegacyRowInFlightGetsItsOutcomeAndLaterRowsKeepNa`.

**Outcome:** ended by [ids from content](../load-content-ids.md). This ends only the doubling: a copy sends nothing, and an edited file is refused.
- **Outcome.** See [the redesign](../load-types.md). `45.000` beside a decimal comma in another column now stops the load. Test: `ExportValuesTest.aDecimalCommaInAnotherColumnMakesAPointAmbiguous`.
