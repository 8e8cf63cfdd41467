# connectors-19: `load` guessed lists, centuries and escapes

Found by a tester, which is a model, with `load/load_guesses_lists_centuries_and_escapes.py`.

`10,20` became 10.2, a birth in `45` was in 2045, and PostgreSQL's `\n` stayed two characters. Each now stops the load, unless the file has evidence.

| Value | Stops if | Rejected alternative |
|---|---|---|
| `10,20` in a new column | The delimiter is no semicolon, and no value of the file rules lists out. | Taking ascending pairs for lists would be another guess. |
| A year with `yy` | It is 30 or more, from where spreadsheets disagree. | Stopping at future dates would make the result depend on the day. |
| A backslash in a file with tabs | The file has `\N`, and every backslash can begin an escape. | Decoding would damage exports that write `\N` but escape nothing. |

A birth in `25` is still in 2025, and escapes in a file without a null stay as written. The cost is a stop for small files with only prices like `12,50`, and for years from 2030 with two digits.
The tests are `ExactValuesTest.stopsInsteadOfGuessing` and `aFileWithEvidenceNeedsNoOption`.
