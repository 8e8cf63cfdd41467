# core-211: retry skips restore

Open. A model tester found it on real processes, at 262939b5. The cause is not confirmed.

- **Symptom.** A by-query task ran in a restored index, its alias moves to another restore of that backup, and the first is deleted: the retry reports changes that the index lacks.
- **Test.** `tasks/retry_skips_restore_after_source_is_deleted.py`, which is expected to fail.
