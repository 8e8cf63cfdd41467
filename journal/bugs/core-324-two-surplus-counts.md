# core-324: one row with fewer surplus delimiters defeats `--trailing-delimiters`

**Open.** A model tester found it on real processes, and no fix was tried. Six of ten rows ended in two surplus delimiters, and one in a single one. The load stopped before any write.

- **Cause:** The fix of core-307 applies the option only to the smallest surplus count. It is kept, because that bug stored wrong values.
- **Left to try:** Let the option name the number of delimiters.
- **Test:** `load/trailing_delimiters_refuse_majority_format.py` is expected to fail.
