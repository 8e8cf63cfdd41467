# clients-134: options for one column's spelling

`load` stopped at an ambiguous value of one column, and advised an option that covered all of them. Following the advice stored a latitude of
`13.405` as 13405, and made other date columns text. The option also replaced the evidence: a column was parsed only in the option's spelling, so
`52.5200` beside `13.405` counted as a bad row instead of as proof of a point.

| Option | Outcome |
|---|---|
| A column's own values override the option | Not chosen. The longitude `13.405` beside a proven latitude has no proof of its own, and would still be misread. One mistyped value would override what the user said. |
| The majority of a column's values decides | Not chosen: it refines a guess. |
| Remove the form for the whole file | Not chosen. It is right for a file with one locale, and scripts use it. |
| `COLUMN=VALUE`, which every message advises; the form for the whole file stops at the first value that disproves it | Chosen. The cost is that a file with one stray `1.5` under `comma` now stops, until that column is named. |

The same form fixes the file of rejected rows. Its few rows lack the values that proved each column's spelling, and one option could not describe a file with
both separators. The advice now has an argument for each column whose ambiguous values were decided by other rows. Rewriting the values in that file was
the other option; it would change the text from which ids are derived.

| Other case | Cause | Now |
|---|---|---|
| `1 234,567` as 1234567 | The pattern allowed different group separators in one number. | 1234.567 |
| `M/d/y` read `24` as the year 24 | Only `yy` was checked. | The load stops. |
| `yyyy-dd-MM` was refused with the advice to pass it | ISO 8601 competed with the pattern. | The pattern has precedence. |
| `192.168.100.101` as a `double` | It is a valid number with grouped thousands. It also counted as proof of a decimal comma for other columns. | The load asks for mappings. |
| `+1.5` as text | No plus sign was accepted. | A number. Accepting every plus sign would have made phone numbers a `long`, so those stay text, with a warning. |
| `"1.5 "` in a `long` | The server strips whitespace, and the loader's check did not. | The row is rejected. |

A file with `45.000` in one column and `13.405` in another, and no other evidence, is still read as `--decimal-separator comma` says. No message advises that form.

## A file without other evidence

A tester, which is a model, showed with `load/file_wide_decimal_comma_scales_coordinates.py` that `--decimal-separator comma` for a price of `45.000` still stored the latitude `13.405` as 13405.
The option for the whole file is now refused if several numeric columns have only such numbers, which costs those files an option for each column. The test is `ExactValuesTest.stopsInsteadOfGuessing`.
