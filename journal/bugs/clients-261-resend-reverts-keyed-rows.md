# clients-261: `--uncertain-rows resend` put rows without keys on top of later rows with keys

A model tester of the loader's fixes found it on real processes. A price went back from 80 to 100, and a deleted document returned.

- **Cause:** The resend gave new keys only to the rows without their own.
- **Fix:** `RestartCheck` also refuses such a batch. New keys for all rows were rejected on paper: a run that resumes the resend would send the former keys.
- **Test:** `load/resend_reverts_rows_with_keys.py`. The script failed without the fix.
- **Cost:** Such a batch needs `skip`, and a new file for its missing rows.
