# search-13: clients could send the internal query `_collapse_group`

**Found by** a model tester of search, on real processes: a 200, or a 500 beside nodes of 0.2.0. The fix of
[search-7](search-7-inner-hits-of-other-groups.md) caused it.

**Cause.** Nodes parse a search with the same parser as its coordinator.

**Fix.** The query type is gone. `InternalOptions` carries the group under one top-level key, which the parser reads only in a search from another
node. It is part of the body, so the result cache tells groups apart. Such searches are not sampled for warm-ups, which replay them over HTTP.

**Test.** `CollapseTest.clientCannotSendTheSearchOfAGroup`. It was run only with the fix; the tester's script shows the bug without it.

**Cost.** The coordinator parses the search of a group twice.
