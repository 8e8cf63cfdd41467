# operations-31: a date in the year 0 that 0.1.0 had accepted was dropped

**Found by** a model tester of upgrades. Under `YYYY-MM-dd`, searches lacked `0000-01-01`, and the document failed updates and rollovers.

**Cause.** Since 0.2.0, `DatePatterns` reads `Y` as `y`, the year of the era, which has no 0.

**Fix.** It reads `Y` as `u`, the proleptic year.

**Tests.** Two cases of `DateFormatTest`, which were run only with the fix, and `upgrade_drops_stored_date.py`, which failed before.

**Mistake.** The first version also accepted such a date as a new `null_value`, on which a node of 0.2.0 [exits](operations-6-stored-null-value.md).
`StoredDefinitionTest` caught that in CI. It is refused again.

**Limits.** Beside an era or a weekday, `Y` stays `y`: with `u`, `java.time` would refuse a wrong weekday, which 0.2.0 may have stored.

## Text beyond the analysis limits

**Symptom.** A term of 40,000 characters that 0.1.0 had stored failed every update of its document, and every rollover.

**Cause.** Both check the whole source as if it were new.

**Fix.** After a failed check, `MappedSource` analyses the stored document under the mappings that indexed it. A field is exempt if it
has the same values and the same error there. A limit on the whole document can cut off any field, so then all analysed values must be
the same: accepting a new title that is not searchable would be worse than the 400. Skipping the check only for equal texts was
rejected, because most updates change some string.

**Tests.** `MappedSourceTest`, `AnalysisLimitTest`; `upgrade_blocks_update_of_immense_term.py` passes, now with a rollover.

**Cost.** An update that needs the check also hashes and holds the stored source.
