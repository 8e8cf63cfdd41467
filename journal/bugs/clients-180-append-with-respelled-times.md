# clients-180: `--append` doubled rows whose times were spelled differently

Found by a model tester, on real processes.

- **Symptom.** Documents with epoch milliseconds or the offset `+0100` did not match the same rows in CSV: 40 events for 20 sales.
- **Cause.** `ValueHashes` had its own parser of ISO 8601, and hashed a number as a number.
- **Fix.** It parses by the field's format, with the server's parser. Digits after the milliseconds stay in the hash, so that distinct rows within one millisecond are not refused.
- **Test.** `ValueHashesTest`, and `load/append_doubles_rows_with_respelled_times.py`.
- **Cost and limits.** None; the hashes are not stored.
