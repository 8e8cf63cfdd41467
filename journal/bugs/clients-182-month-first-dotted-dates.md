# clients-182: dotted dates were read day first although the column disproved that

Found by a model tester, on real processes.

- **Symptom.** Of `01.01.2024` to `01.31.2024`, 11 days of January were stored as the first of other months.
- **Cause.** No spelling read such dates month first, so none counted as ambiguous or as a proof.
- **Fix.** `DateProfile.checkDottedDates` stops the load and names both options if a date is only valid month first, unless those dates are one value or 1% among the proofs of day first.
  Adding `M.d.yyyy` to the common spellings would have refused every German file without a day above 12, and let one typing error swap a column of monthly dates.
- **Test.** `ExactValuesTest.dottedDatesAreDayFirstUnlessTheColumnDisprovesThat`, and `load/load_swaps_month_and_day_of_dotted_dates.py`.
- **Cost and limits.** Month-first dotted dates need `--date-format`. Without a day above 12, they are still read day first.
