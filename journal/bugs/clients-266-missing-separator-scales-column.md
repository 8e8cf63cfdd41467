# clients-266: one number without a thousands separator divided its column by 1,000

A model tester of the loader's fixes found it on real processes. Among 500 mileages such as `45.500`, one `1450.000` made each a fraction.

- **Cause:** Any unambiguous value with three decimals disabled the check for rare proofs.
- **Fix:** Only one with the whole part 0, or none, does.
- **Test:** `load/one_missing_separator_scales_column.py`. The script failed without the fix.
- **Cost:** A column with a rare, real `1450.000` needs `--decimal-separator`.
