# core-308: a column with exactly three decimals after a comma is refused, despite 100 proofs

Open. A model tester found it on real processes. No fix was tried, and the script is expected to fail.

- Severity: low: a refusal that names its remedy, like clients-175. New with 119bbf48.
- Promise: C8 (it stops only on an ambiguous value).
- Trigger: 500 weights like `45,250`, and 100 like `1001,250`. `load` exits with 1, and asks for `--decimal-separator`.
- Cause: cli/src/main/java/io/cedarline/cli/input/ColumnProfile.java:44 no longer takes `1001,250` for a proof of three decimals, however many there are, so a trailing zero requires one proof for each two ambiguous values.
- Remedy: count such values, and accept them as proof from about ten on.
- d1ffc035: does not have it.
- Script: `load/three_decimals_need_option.py`
- `VIOLATION: exit code 1; A45 is None, expected the weight 45.25`
