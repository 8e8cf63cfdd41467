# retries-4: `search_after` was not rounded beside an unmapped field or after a rollover

**Found by** a model tester of retries, backups and paging, on real processes: pages omitted documents if the client took a `scaled_float` from
`_source`. It was a remainder of [search-8](search-8-search-after-not-rounded.md); release 0.2.0 does not have it.

**Cause.** `SortFieldTypes` counted an index without the field as another type, and a replaced generation as unknown.

**Fix.** An index without the field counts only if the value is one that its hits can show. Ignoring it always would let the other index round
that value, such as the greatest long. A point in time keeps the definitions of all its indices from its opening.

**Test.** `StorefrontIT.searchAfterIsRoundedBesideAnUnmappedFieldAndAfterARollover` fails without the fix.

**Cost.** The definitions count toward pinned memory. A node whose cluster state lacks one of them at the opening does not round.
