# search-15: with `offset`, `hard_bounds` select other buckets than in OpenSearch

**Found by** a model tester of the clients.

**Cause**, inferred from 24 requests to both servers. OpenSearch 3.5 applies the offset to only one side of the comparison.

| `interval` 10, `offset` 3 | Cedarline's keys | OpenSearch's keys |
|---|---|---|
| Bounds 10 to 30 | 13, 23 | 13, 23, 33 |
| Bounds 13 to 23 | 13, 23 | 23 |

It was first left open, because OpenSearch returns buckets outside the bounds and drops some inside them. But 0.2.0 promises OpenSearch's answer here.

**Fix.** Each `Rounding` computes its allowed codes. A `histogram` compares the bounds with its keys without the offset, and a `date_histogram`
compares its shifted keys with unshifted bounds. A comparison showed a second difference: `extended_bounds` that equal the hard bounds
add the bucket of each bound, with a count of 0 if it is excluded.

Of 3,000 random histograms with `hard_bounds`, 1,650 differed from OpenSearch 3.5 before, and 2 after. Those lack a last empty bucket
of `extended_bounds` with an `interval` of 0.1, which also happens without `hard_bounds`; it is a listed difference.

**Tests.** `AggregationExamplesTest`, `search/hard_bounds_with_offset_differ_from_opensearch.py`.

**Cost.** The outer buckets of such requests change. It needs feature level 2; the first fix lacked that, and caused limits-31.
