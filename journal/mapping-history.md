# Which mappings index a document

## Problem

A review suspected that replicas could answer differently after `PUT _mapping`. A test confirmed it: after
a multi-field was added and one replica rebuilt its search index from the store, that replica had the new
field on 2 documents, and the others on 1. A search then matched or not, depending on the replica.

## Options

| Option | Why not |
|---|---|
| Reindex on every replica when a change can affect old documents | An innocent `PUT _mapping` would start hours of work on 400 million documents. `_rollover` is that operation. |
| Store the mapping version with every document, and keep every version | Each dynamic field makes a version: up to 1,000 copies of the mappings in each shard's state. |
| Keep only the versions whose successor indexes some source differently | Chosen. |

A document already has a sequence number, so the shard's state records, for each such change, the replaced
definition and the next sequence number (`MappingHistory`). Builds, log replay and repairs all select the
schema by the document's sequence number. A rollover empties the history.

A new field under `dynamic: true` or `strict` needs no entry, since no accepted source can have a value in
it. The exception, easy to miss, is `null_value`: a JSON null does not create a mapping.

The generation that a rollover builds has no history. Its dynamic fields come from old documents, which
must be indexed under the extended mappings.

Tests: `ViewTest.rebuiltSearchIndexUsesTheMappings…` (fails without the change) and `MappingChangesTest`.
