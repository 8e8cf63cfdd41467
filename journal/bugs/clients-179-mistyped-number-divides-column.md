# clients-179: one mistyped number divided its column by 1,000

Found by a model tester, on real processes.

- **Symptom.** One `12,50` among 1,000 prices like `12,500` made them all fractions, with exit code 0.
- **Cause.** The check for rare proofs (connectors-20) covered only a proof that multiplies the ambiguous values.
- **Fix.** `ColumnProfile.checkRareProofs` covers both directions. The same ratio of ten for both would refuse about half of all columns with three decimals and no trailing zeros, which have
  nine ambiguous values for each proof. So the ratio is ten only if an ambiguous value ends in 0, which such a column never has, and a hundred otherwise. A proof with three decimals,
  such as `0,750`, decides as before. So does a decimal point in a file with commas as delimiters, which needs no proof.
- **Test.** `ExactValuesTest.aRareFractionDoesNotDivideItsColumn` and `aColumnWithThreeDecimalsNeedsNoOption`, and `load/one_mistyped_number_divides_column.py`.
- **Cost and limits.** Such a file needs `--decimal-separator`. One typing error among fewer values than the ratio still decides.

## Narrowed

A program that pads `12,500` to three decimals never writes `12,50`, so such a column was typed under either reading. Its ratio is now two instead of ten, and a case of the same test failed without that.
Without a trailing zero, twenty prices like `1,999` with one `12,49` have the same bytes as weights that a program wrote. A lower ratio would refuse about half of those files.
`load/one_mistyped_number_divides_short_column.py` is expected to fail.
