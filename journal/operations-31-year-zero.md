# operations-31: a date in the year 0 that 0.1.0 had accepted was dropped

**Found by** a model tester of upgrades. Under `YYYY-MM-dd`, searches lacked `0000-01-01`, and the document failed updates and rollovers.

**Cause.** Since 0.2.0, `DatePatterns` reads `Y` as `y`, the year of the era, which has no 0.

**Fix.** It reads `Y` as `u`, the proleptic year.

**Tests.** Two cases of `DateFormatTest`, which were run only with the fix, and `upgrade_drops_stored_date.py`, which failed before.

**Mistake.** The first version also accepted such a date as a new `null_value`, on which a node of 0.2.0 [exits](operations-6-stored-null-value.md).
`StoredDefinitionTest` caught that in CI. It is refused again.

**Limits.** Beside an era or a weekday, `Y` stays `y`: with `u`, `java.time` would refuse a wrong weekday, which 0.2.0 may have stored.
Stored text beyond the analysis limits of 0.2.0 also fails updates and rollovers until the document is replaced; that was not changed.
