# operations-95: a stored user with the name of a configured key blocks that key's by-query tasks

- **Found by:** A tester, which is a model, on real processes.
- **How it showed:** With a stored user `admin` of role `read`, the first admin's key got 403 for `_update_by_query`.
- **Cause:** A task recorded the principal's name whenever a stored credential had that name.
- **Fix:** It records the name only if the request was authenticated by the stored credential.
- **Test:** `AccessControlIT.storedUserDoesNotAffectTheTasksOfAConfiguredKeyWithItsName` and `security/stored_user_blocks_task_of_configured_key.py`.
- **Cost:** None.
