# core-13: `terms` in key order with `min_doc_count` counted too few

**Found by** a model tester of the core: a count of 20 instead of 40, with an error bound of 0.

**Cause.** Each node reported its first `shard_size` keys. The coordinator dropped those below `min_doc_count`, and so reached keys that only some nodes had reported.

**Fix.** A node reports every key up to the `size`-th that reaches `min_doc_count` on that node alone. Up to the first such end among the nodes, all counts are complete, and at least `size` keys qualify. Reporting an error bound, or cutting the response there, would still have omitted buckets; neither was built.

**Test.** `TruncatedTermsTest.orderByKeyWithMinDocCountIsExact` fails without the fix.

**Cost.** A node with few frequent keys reports all its keys. They count toward the memory of the search, which can refuse it.
