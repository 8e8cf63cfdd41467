# J15: phrase prefixes and similar fuzzy words differ from OpenSearch

Found by the [storefront comparison](storefront-comparison.md). **Open**; no fix was tried.

| Case | Result on 62 documents | Cause |
|---|---|---|
| `oak ta` with `max_expansions: 1` | Cedarline finds `oak table`, and OpenSearch 3.5 `oak tank`. | The [documented choice of terms](../docs/compatibility.md#differences). |
| `heca zeca` with `fuzziness: 1` | A term that both words expand to scores 1.614 or 3.012, on either server. All six such queries differed. | The merged clause keeps the document frequency of one expansion. |

On one Cedarline node, a second index with the same documents had the same scores. After a restart, 4 of those 12 scores changed.
The choice therefore depends on the process, so replicas can presumably disagree. The likely cause is the order of a hash table of
clauses, whose seed Lucene picks for each JVM; that was not traced.

`j15_expansions_differ_from_opensearch.py` is an expected failure.
