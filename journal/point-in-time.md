# Point in time and scroll

## Problem

Pages read with `search_after` see different data, and exports use scroll. Both need a snapshot that lasts minutes, while shards split and move and nodes fail.

## Where the snapshot lives

A search view is already a Lucene reader with a store snapshot at one log index, and it stays valid after its shard is split or deleted. A point in time is a further reference to one view of each range.

| Option | Verdict |
|---|---|
| Pin one replica; the id lists the nodes and ranges | Chosen. Any node coordinates, and nothing is logged. A node loss ends it, with an error that says so. |
| Pin every replica at one log index | Would survive a node loss, but replicas refresh at different indexes, so each opening would force a refresh and hold three times the files. Not built. |
| Keep the id's contents in the cluster metadata | A Raft commit for each opening, and searches would depend on the metadata group. Not built. |

The ranges in the id are those at opening time, so a split needs no code: the old parent's view answers for the parent's range.

An opening that fails on one node deletes its other parts and starts again under a new id. Patching only the failed ranges would have made the id unknown until the end, and nodes need it to answer a listing.

## Scroll

A scroll is a point in time with `search_after` on the client's sort and `_doc`.

1. **First version: all state in the id.** A retried request returns the same page, where OpenSearch skips one, and all three official clients retry by themselves. But OpenSearch's REST suite sends the first id for every page, as hand-written loops do, because its ids never change. Such a loop read the second page forever.
2. **All state on a node**, as in OpenSearch, would bring back the skipped page on every retry. Not built.
3. **Chosen: both.** The first id advances a position on one node, and later ids hold their own. The only ambiguous request is a second use of the first id. Its response carries a marked id: a loop that reuses the first id never sends it, and a client that follows the latest id does, and gets an error instead of a gap. One case stayed silent: a retry of the second page when that page was the last.

### The retried last page

"First id, first id" on a scroll of two pages is both a retry, which needs page two, and the end of a loop that reuses the id, which needs an empty page. The two request sequences are equal byte for byte, so no rule on requests alone serves both.

| Option | Verdict |
|---|---|
| The first id always returns page two | Reusing loops never end, as in the first version. |
| The first id never returns an empty page, but an error | Breaks every reusing loop. |
| Hold back one hit, so that page two is never last | Short pages end many loops early, and a second lost response is silent again. |
| Ask the connection: a client gives up on a response by closing it | Built, and removed. `curl` closes every connection, so a correct reusing loop ended with a 400. A loss behind a proxy, or with a lost FIN, stayed silent. It took an RPC, a cache and hooks in the HTTP server. |
| **Chosen: fail the clearing of the scroll.** | The first request in which the two clients differ: a reusing loop clears the first id, and a client that follows the latest id clears the marked one. |

[J14](bugs/J14-retried-last-scroll-page.md) later refused the retry on any other connection. On the same one, a client that never clears its scroll, or ignores that answer, still misses the page silently. By the argument above no server can prevent that, and OpenSearch shares it, for every page.

### Owners

The owner's name is part of the id. Nodes look up the whole id, so an id with a forged owner names nothing, and every check runs on the coordinator without a new message.

Two indices can hold the same id, which `search_after` cannot tell apart. A scroll over n indices therefore reads n − 1 more hits, and does not end a page between equal ids.
