# connectors-17: a resumed load revived deleted documents

Found by a tester, which is a model, with `load/resumed_load_revives_deleted_documents.py`.

Without its checkpoint, a load without ids sent all rows as creates, and 10 of 10 deleted documents returned. After the key retention it did so for the batch in flight.

It now resumes from the record; see [load-progress](../load-progress.md). After the retention, a missing document of the batch in flight may be unsent or deleted, so the load asks for
`--uncertain-rows`, unless all documents of that batch exist. That question is the cost. The tests are `LoadRepeatIT.aResumptionWithoutTheCheckpointLeavesDeletedDocuments` and
`LoadIdentityIT.aMissingDocumentOfARowWithAnExpiredKeyNeedsADecision`.
