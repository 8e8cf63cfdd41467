# connectors-10: the printed options omitted a proven decimal comma

Found by a tester, which is a model, with `load/rejected_row_advice_omits_decimal_comma.py`.

A corrected `1.250` became 1.25. A separator was printed only for a column that already had an ambiguous value, but a correction can add the first.

It is now printed for each numeric column whose values prove it, and for no column of another type. The test is `ExactValuesTest.theOptionsForASubsetNameEachProvenSeparatorOfANumericField`. The advice gets longer.
