# Nested documents

## Problem

Storefronts model offers and variants as `nested` objects. Lucene joins them only if a document and its objects are adjacent in one segment. Everything else here assumed one Lucene document for each source: splits delete by routing hash, repair and expiry scan documents, and counts read `numDocs`.

## Layout

A source is one block, with each object before the object that encloses it.

| Field | On objects too | Why |
|---|---|---|
| `_id` term | yes | One delete term removes the block, so updates and deletes have no second path. |
| `_routing_hash` | yes | A split deletes by range. Without it, a child shard would keep the objects of its sibling's documents, and they would join to the next root. |
| `_id` doc values | yes | Inner hits use the ordinary sort, which ends with the id. |
| `_seq_no`, `_version`, `_checksum` | no | A root is a document with `_seq_no`. Repair's scan skips the others. |
| `_nested_path` term | only there | Names the level. A segment without this field has only roots. |

Lucene's parent field, which keeps blocks together under an index sort, cannot be added to an existing index, while a nested field can be added to a mapping at any time. So every index has it: one constant number for each document, whose cost was not measured. An index without nested fields does no other work. With them, a filter for roots is added only if the query could match an object, as `match_all` and `must_not` can.

## Choices

- **Sorting.** Lucene's `ToParentBlockJoinSortField` has only minimum and maximum. Instead the field's ordinary comparator runs on a reader that shows the objects' values as the parent's. Keywords, sums, distances and missing values then needed no code of their own.
- **Aggregating.** A parent can fall into several buckets, but doc values only move forward. The `nested` aggregator gathers a parent's buckets first, and then visits each child once for all of them.
- **Inner hits** are rendered by the node that fetches the hit, over the readers of the query, so that their scores use the same statistics. The object's source is found by counting its earlier siblings in the block.

## Bugs found

- **Lucene 10.6's block join is wrong beside `must_not`.** The comparison with OpenSearch got a 500, `Index -1 out of bounds`. `ReqExclBulkScorer` passes a window of accepted documents to the required clause, and `ToParentBlockJoinQuery` tests children against it, also those before the window. OpenSearch 3.5 has Lucene 10.3, and answered correctly. `ParentJoinQuery` applies the window to the parents instead. `NestedDocumentsTest` fails without it.
- **OpenSearch skips documents in a nested sort.** One search in 24 seeds differed. The peer omitted a document whose lowest rating was 0 from an ascending page of 12, and returned it first with `size` 50 or with `min_score` 0. The comparison now sets `min_score` in these searches.
