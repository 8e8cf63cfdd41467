# J19: pages by relevance can repeat or skip hits

**Found by** the designs of [tie-breaking](search-tie-break.md) and [ranking](ranking.md). **Open.**

**`rescore`.** A stage that lowers scores lets hits from beyond its window overtake those of the first page. OpenSearch 3.5 returns the same
repeated pages for the request of `j19_rescored_pages_repeat_hits.py`. So no order gives both consistent pages and OpenSearch's answer.
Keeping the window's hits first would give the former; it was not built.

**Replicas.** Term statistics are per node, and include deleted documents until a merge. Equal statistics would need a further round for every
search, and a write between two pages would still change the order. A point in time has neither problem. No fix was tried.
