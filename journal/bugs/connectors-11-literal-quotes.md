# connectors-11: two literal quotes merged whole rows

Found by a tester, which is a model, with `load/load_merges_rows_between_literal_quotes.py`.

In a file with `|` and no quoting, `"Vintage lamp` and a later `TV 32"` made one row of three. The check existed only for tabs.

The rule for tabs would refuse ordinary descriptions that have semicolons or commas. So for other delimiters the load stops only if the file can be read both ways: each line of the
record is a whole row, and no other quoted value needs its quotes. With commas, a two-line address often passes that test by chance, so a whole row must lie between the quotes.
Two adjacent rows of a file with commas therefore still merge, as RFC 4180 says that they do.

The test is `RecordBoundariesTest`. It costs a refusal for a valid file whose only values with delimiters or line breaks all look like rows.
