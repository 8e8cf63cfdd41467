# operations-96: a deleted credential cancels tasks and deletes load records through a lagging node

- **Found by:** A tester, which is a model, on real processes.
- **How it showed:** A node that had missed the deletion of a key answered 200 to its `_cancel` and to its deletion of a load's record.
- **Cause:** Every route of role `write` skipped the confirmation of credentials, because document writes check for themselves. Six other routes did not.
- **Fix:** The default is now safe: such a route reads the latest credentials first, unless it declares otherwise. Document writes, the start of a task, `_refresh` and `_flush` declare it. The last two change no data.
- **Test:** `HttpsServerTest.confirmsTheCredentialOfAWriteWhoseHandlerDoesNot` and `security/lagging_node_lets_deleted_key_change_metadata.py`.
- **Cost:** With a stored credential, each of these requests makes one more round trip to the metadata leader, which it needs anyway.
