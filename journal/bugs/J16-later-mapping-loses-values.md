# J16: a later mapping exceeds the analysis limits, and searches miss a document

Found by a review; a model tester of recorded histories reproduced it.

## Symptom

A field was mapped with n-grams after a large document was written. After a restore, a search on another field missed that document.

## Cause

The restore analysed it under the later mapping, which used up the term budget of the whole document.

## Fix

The mapping history of [operations-10](operations-10-restore-ignores-mapping-history.md): a document is indexed only under mappings that validated it.

## Test

The tests of operations-10, and the reproduction `later_mapping_loses_values.py`.

## Cost

As for operations-10.

## Rejected options and remaining cases

- **Remains:** the same restore from a backup without histories. A budget for each field would limit the loss to that field, but would no
  longer bound the memory of a document, and replicas of two releases would index it differently.
- **Remains:** if indexing a saved document throws, it is found by id only, and only the log tells. No input is known that does so.

Since 0.4.0, the restore of a backup without histories stops first, and names the document; see [first-level-backups](../first-level-backups.md).

## Outcome: a document whose indexing throws

Such a document now gets the term `_field_names:_source`, which no field can produce. Each refresh looks it up once per segment. The marker is part of the Lucene index,
so it survives restarts, copies and splits, and disappears with the document. A counter in the indexer would have needed code for each of those.

A replica with a marker does not serve its range. Another replica does, if the failure was local, as a stack overflow can be. Otherwise the range fails with an error that names the document.
Health is yellow or red accordingly, from feature level 3, because the report has a new field.

| Rejected | Why |
|---|---|
| 200 with the other hits and an entry in `_shards.failures` | Few clients read it, and every other shard failure is an error unless partial results are allowed. |
| Fail the node's whole query | On three nodes, partial results would lose every shard. The node reports the range as unserved, and fails only the coordinator's retry of it, which needs no new message. |
| Stop indexing at the document | Its deletion would never be indexed. |

The cost is that one such document fails the searches of its index until it is replaced. Documents that an earlier release indexed by id only have no marker until a rollover.
No real input is known, so `UnindexedDocumentTest` injects the failure, and `LuceneSearchIndexStoreTest` covers the marker.
