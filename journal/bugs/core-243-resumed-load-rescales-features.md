# core-243: a resumed load of 0.4.0 changes the scale of a `rank_feature` without a warning

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: low (wrong values, narrow input).
- Promise: C7; docs/load.md: a load that 0.4.0 began "keeps its reading".
- Trigger: the column has `1.234` and `1.234.567` but no comma, and the command has no option.
- Cause: `CsvColumns.isReinterpreted` tests for an option or a comma, but not for an inferred thousands separator.
- Script: `load/resumed_load_rescales_rank_features.py`
- `VIOLATION: the resumed load exited with 0 and 0 warnings; 50 cells 1.234 and one 1.234.567 became {1.234: 30, 1234.0: 20, 1234567.0: 1}`
- Caused by a recent fix: no; 76b65d63 misses this case. New since 0.4.0.
