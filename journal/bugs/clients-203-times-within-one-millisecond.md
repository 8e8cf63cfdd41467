# clients-203: rows whose epoch times differed by under a millisecond counted as repeats

Found by a model tester of the fixes since 0.4.0, on real processes.

- **Cause.** The fix of clients-180 kept the digits after the milliseconds only for times with colons.
- **Fix.** It also keeps them for epoch and basic formats.
- **Test.** `ValueHashesTest`, and `load/new_rows_omit_times_within_one_millisecond.py`.
