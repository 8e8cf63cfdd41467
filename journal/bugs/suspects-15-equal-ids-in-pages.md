# suspects-15: pages by `_shard_doc` skip documents of two indices with equal ids

- **Found by:** A tester, which is a model.
- **How it showed:** Pages of five over a point in time had 167 of 200 documents.
- **Cause:** The sort value is the id alone, and `search_after` skips every tie. A page that ended between two equal ids lost the second.
- **Fix:** A hit that ties with the next has its index name as a further sort value. A node whose index has a later name then includes the tie. It applies to `_doc` too, with or without a point in time.
- **Not chosen:** The index inside the id's value is ambiguous, because an id may hold any text, and a node of 0.4.0 would take it for an id. The name on every hit would change responses that were right. A longer page, as in a scroll, exceeds `size`.
- **Test:** `EqualIdPagingTest` and `search/point_in_time_skips_equal_ids_of_two_indices.py`.
- **Cost:** It needs feature level 4, because nodes of 0.4.0 refuse the further value. Below that, a scroll reads each document once.
