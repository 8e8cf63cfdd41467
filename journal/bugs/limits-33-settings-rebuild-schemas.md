# limits-33: idle shards parse their mappings again and again

Found by a model's run of all reproductions, in which the restore of `backup/definition_budget_fails_restore.py` was killed at its timeout.

- **Symptom.** A node has 110 indices of one document and 900 fields. Their restore took over 240 s on a busy machine.
- **Cause.** In 5 of 6 thread dumps, the replication thread was parsing mappings. `Generations.getSettings` read the settings from the index's
  schema, and each shard calls it periodically. The schema cache held about 23 of the 110, so most calls built a schema from 200 KB of JSON.
- **Fix.** `StoredSettings` caches parsed settings by their JSON, apart from the schemas.
- **Test.** `GenerationsTest.readsSettingsWithoutBuildingASchemaForTheMappings`, and the script, which is unchanged.
  It now takes 135 s on a busy machine. Before, it took 444 s on an idle one, and did not end in 500 s on a busy one. These are single runs.
- **Cost.** The new cache takes up to 1/32 of the heap by its estimate, and 2 KB for each distinct set of ordinary settings.
