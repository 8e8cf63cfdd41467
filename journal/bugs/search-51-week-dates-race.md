# search-51 to search-54, and core-123: dates with weeks are parsed wrongly under concurrency

A model tester found it while testing the format `YYYY`. Of 40,000 documents dated `2040-10` in the format `YYYY-ww`, 167 were indexed in 1970 or in week 1. Replicas differed, and
searches had wrong bounds. As the expiry field, such a date made a live document a candidate in every round, until the check against its source lost the same race: expiry deleted 746.
A `_delete_by_query` with such a bound deleted 100 other documents, and 6% of concurrent histograms with week keys failed or differed.

The formatters' locale was `en-u-rg-gbzzzz`, for English names with ISO weeks. For each week letter of each parse, the JDK resolves that region override with one static builder that has no lock.

| Locale | Result |
|---|---|
| `en-GB` | Has its own names, such as `Sept`. Not tried. |
| `en-u-fw-mon` | Sets the first day, but not the length of the first week. Not tried. |
| `en-AD` | ISO weeks, and no names of its own. All 55,648 outputs of a comparison over every pattern letter and zone equal those of the former locale. That compared only printing: a tester showed that `CEST` is then parsed as the zone of Andorra, an hour off before 1985 (core-123). |
| `en-IS` | One of 7 among 42 regions with ISO weeks that also parse every zone name as before. Chosen. |

`DateFormatTest.threadsAgreeOnWeekDates` fails without the fix. `namesAreThoseOfPlainEnglish` would notice a JDK that gives the region its own names.
`zoneAbbreviationNamesNoZoneOfTheLocale` covers core-123.
Values that were indexed wrongly stay so until a rollover.
