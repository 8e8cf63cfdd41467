# clients-179: one mistyped number divided its column by 1,000

Found by a model tester, on real processes.

- **Symptom.** One `12,50` among 1,000 prices like `12,500` made them all fractions, with exit code 0.
- **Cause.** The check for rare proofs (connectors-20) covered only a proof that multiplies the ambiguous values.
- **Fix.** `ColumnProfile.checkRareProofs` covers both directions. The same ratio of ten for both would refuse about half of all columns with three decimals and no trailing zeros, which have
  nine ambiguous values for each proof. So the ratio is ten only if an ambiguous value ends in 0, which such a column never has, and a hundred otherwise. A proof with three decimals,
  such as `0,750`, decides as before. So does a decimal point in a file with commas as delimiters, which needs no proof.
- **Test.** `ExactValuesTest.aRareFractionDoesNotDivideItsColumn` and `aColumnWithThreeDecimalsNeedsNoOption`, and `load/one_mistyped_number_divides_column.py`.
- **Cost and limits.** Such a file needs `--decimal-separator`. One typing error among fewer values than the ratio still decides.
