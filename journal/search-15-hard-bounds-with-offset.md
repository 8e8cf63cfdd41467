# search-15: with `offset`, `hard_bounds` select other buckets than in OpenSearch

**Found by** a model tester of the clients. **Open**, on purpose.

**Cause**, inferred from 24 requests to both servers. OpenSearch 3.5 applies the offset to only one side of the comparison.

| `interval` 10, `offset` 3 | Cedarline's keys | OpenSearch's keys |
|---|---|---|
| Bounds 10 to 30 | 13, 23 | 13, 23, 33 |
| Bounds 13 to 23 | 13, 23 | 23 |

Copying that would return buckets outside the bounds and drop some inside them, for programs that work today. So it was not built.
`hard_bounds_with_offset_differ_from_opensearch.py` is an expected failure.
