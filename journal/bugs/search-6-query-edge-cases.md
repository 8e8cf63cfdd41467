# search-6: five query edge cases differed from OpenSearch

**Found by** a model tester of search. Section 6 of [its findings](../findings/search.md) has the five causes, which were all right.

| Case | Fix |
|---|---|
| `minimum_should_match` in a purely negative `bool` | It is ignored. |
| Empty text in a lenient match on a `boolean` | It matches nothing. Without `lenient`, it stays `false`; OpenSearch answers 400 there, which would only break programs. |
| A `range` bound on a `scaled_float` | It is rounded like the values. |
| A negated `simple_query_string` without a mapped field | The word matches nothing, so its negation matches everything. |
| `docvalue_fields` and `stored_fields` under `include_in_parent` or `include_in_root` | `NestedPaths.isIndexedAt` follows the copies. |

**Tests.** `QueryEdgeCasesTest` has OpenSearch 3.5's answers, and fails without the fixes. `OpenSearchComparisonIT.answersRandomEdgeCasesAlike`
generates the first four kinds. It has its own seeds, so the existing ones draw the same requests as before.

**Cost.** With a factor of 100, `"gt": 19.996` no longer finds 20, as in OpenSearch.
