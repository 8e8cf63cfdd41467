# operations-97: a task outlasts its deleted API key if the name is used again during its start

- **Found by:** A tester, which is a model, on real processes.
- **How it showed:** A key was deleted and created again while a `_delete_by_query` was planned. The former key got 401, but its task went on deleting.
- **Cause:** The coordinator's last check precedes the plan, and the metadata leader compared only the credential's name.
- **Fix:** The commands that start and resume a task carry the verified credential. The leader refuses them with a 401 if that name has another secret.
- **Wrong guess:** Naming the credential as a target of the command does not suffice, because a superseded command is submitted again.
- **Test:** `ByQueryBoundsTest.taskDoesNotStartIfItsCredentialIsReplacedAfterTheLastCheck` and `security/task_outlasts_key_replaced_during_its_start.py`.
- **Cost:** A new field of `StartByQuery`, which is sent only from feature level 4.
