# clients-24: load doubles released rows with utc dates

Found by a model tester of the loader and the relay, on real processes. **Open**. The fix of [clients-6](clients-6-load-misreads-values.md) caused it.

- **Symptom.** A load by 0.2.0 has no ids and dates with a named zone, such as `UTC`: its resumption or `--restart` doubles rows.
- **Cause**, read in the code. `DateStyle` now appends the zone, and `DerivedIds` hashes those bytes.
- **Test.** `load_doubles_released_rows_with_utc_dates.py` is an expected failure.
