# J14: the retry of a scroll's second and last page had no hits

**Found by** [the design of scrolls](point-in-time.md#the-retried-last-page); a model tester of request histories showed it on real processes.

**Cause.** "First id, first id" is both that retry and the end of a loop that reuses the first id. An empty page ends both, so the client never sends the marked id that would get an error.

**Fix, in part.** The stored position names the connection that requested the second page. If the next request with the first id finds no hits, only that connection gets the empty page; any other gets a 400. A client that misses a response cannot use that connection again. Unlike the earlier attempt, this needs no message and does not wait for a connection to close, so a lost FIN does not matter.

**Test.** `StorefrontIT.scrollEndsOnlyIfItsLastPageWasDelivered` again requires the 400, on every node. The test that it replaces required an empty page for the same requests.

**Cost.** A loop that reuses the first id and changes its connection, as `curl` does, gets a 400 instead of the empty page if the scroll has exactly two pages. It has all hits by then. That is why the earlier attempt was removed; an error is now preferred to a silent loss.

**Still open.** The reproduction was expected to pass, and does not: it reads the page and repeats the request on the same connection. A proxy that reuses its connection can do the same. Those bytes equal the documented loop's, so refusing them would break that loop for every client. Likewise, several lost responses in a row can reach the end of a longer scroll. In both cases, clearing the scroll with its latest id gets a 400.
