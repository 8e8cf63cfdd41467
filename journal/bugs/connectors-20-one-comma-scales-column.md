# connectors-20: one `12,5` scaled a column by 1,000

Found by a tester, which is a model, with `load/one_decimal_comma_scales_column.py`.

One value proved a decimal comma, so 1,000 values like `1.234` became 1234. But `12,5` does not prove that points separate thousands. The load now stops if ambiguous values outnumber the proofs ten to one,
unless some value has both separators, or two of one. Requiring such a value always would refuse small ordinary files, so one typing error among fewer than ten values still decides.

In a new column, a rounded `4.00638E+12` was stored with a warning. If the column has no fractions, the load now asks for mappings. Both cost a stop for some valid files.
The tests are `ExactValuesTest.aRareDecimalCommaDoesNotScaleItsColumn` and `stopsInsteadOfGuessing`.
