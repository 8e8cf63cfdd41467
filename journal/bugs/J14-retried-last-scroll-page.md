# J14: the retry of a scroll's second and last page had no hits

**Found by** [the design of scrolls](../point-in-time.md#the-retried-last-page); a model tester of request histories showed it on real processes.

**Cause.** "First id, first id" is both that retry and the end of a loop that reuses the first id. An empty page ends both, so the client never sends the marked id that would get an error.

**Fix, in part.** The stored position names the connection that requested the second page. If the next request with the first id finds no hits, only that connection gets the empty page; any other gets a 400. A client that misses a response cannot use that connection again. Unlike the earlier attempt, this needs no message and does not wait for a connection to close, so a lost FIN does not matter.

**Test.** `StorefrontIT.scrollEndsOnlyIfItsLastPageWasDelivered` again requires the 400, on every node. The test that it replaces required an empty page for the same requests.

**Cost.** A loop that reuses the first id and changes its connection, as `curl` does, gets a 400 instead of the empty page if the scroll has exactly two pages. It has all hits by then. That is why the earlier attempt was removed; an error is now preferred to a silent loss.

**Still open.** The reproduction was expected to pass, and does not: it reads the page and repeats the request on the same connection. A proxy that reuses its connection can do the same. Those bytes equal the documented loop's, so refusing them would break that loop for every client. Likewise, several lost responses in a row can reach the end of a longer scroll. In both cases, clearing the scroll with its latest id gets a 400.

## Outcome: the first id is accepted once

The connection was a guess, and is deleted with the marked ids and the check at clearing. A node now only records that the first id has returned hits;
its next use gets 400 `scroll_id_reused_exception`. Later ids hold their position and can be retried freely.

| Option for a second use of the first id | A retry gets | A loop with the first id gets | Verdict |
|---|---|---|---|
| Page two again | The right page | Page two indefinitely | An export that counts to its total ends with duplicates and no error. |
| Page two again, a few times, then 400 | The right page | Duplicates, then 400 | The same loss on a short scroll. |
| The next page, but never an empty one | Page three, then 400 | Every hit, then 400 | The retry gets a wrong page, and the loop fails anyway. |
| **400** | 400 | Two pages, then 400 | Chosen. No response is wrong. |

An empty second page is not recorded, because it is right for both clients. Two concurrent uses can both get page two: a loop waits for its response, so they are retries.

The stored position keeps the layout of 0.3.0, with a connection id that matches none, so that a coordinator of that release refuses an empty page during an upgrade.

A recorded history had broken S11 with exactly this refusal. The promise now states it, and the checker accepts it only for a first id that its client sent twice.
`StorefrontIT.secondUseOfFirstScrollIdIsRefusedOnEveryConnection` replaces two tests of the former behaviour.
