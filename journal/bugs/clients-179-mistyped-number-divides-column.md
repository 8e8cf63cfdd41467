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

## Fix

Files with the same bytes and two readings are ambiguous, so both are refused. Fewer than ten proofs decide only if they outnumber the ambiguous values, so one such value never does.

- **Test.** `ExactValuesTest.aFewFractionsDoNotDecideTheirColumn` failed without the fix, and `prevalentFractionsDecideTheirColumn` has the files that need no option. The script is `load/one_mistyped_number_divides_short_column.py`.
- **Cost.** A short column such as `13.405` and `52.52` in a file with semicolons, or `"1,200"` and `999.99`, needs `--decimal-separator`. Two tests had asserted that one such value decides.
- **Limit.** This is still a threshold. Ten or more values like `12,49`, above the ratios, are evidence of the column's format, and so is one like `0,750` or `1.012,5`.
- **Rejected on paper.** Requiring the proofs to outnumber the ambiguous values at any size removes all ratios, but refuses 10,000 weights of which 1,000 prove the separator. Ignoring only a single proof would let two typing errors decide.
