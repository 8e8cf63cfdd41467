# clients-230: one node that answers 503 stalls a feed reader on a slow link for good

A model tester found it on real processes.

- Severity: low-medium (stall). Regression by **0d40bec4**: the client of 5b848c44 gets the page in 16 s.
- Promise: C3, docs/client.md ("a large page passes a slow link").
- Trigger: a page takes longer than one attempt on the reader's link, and one of four or more addresses answers 503 at once, such as a node that has not joined.
- Cause: `ApiClient.exchange` needs `timeoutCount >= urls.size()`, and any timely response, also a 503, resets the count. It never exceeds the number of working nodes. `feed tail` and the relay use the same code. Even without a failing node, 48 addresses need 48 timeouts after each fast page (read, not run).
- Script: `clients/failing_node_resets_slow_feed_reader.py`, with `ReadSlowPage.java`
- `VIOLATION: the reader got no page in 90 s, although three nodes can each send it in 7 s`
- Fix: Only a timely 200 resets the count.
- Test: `FeedProcessorTest.refusalDoesNotKeepAReadFromPassingASlowLink`, which failed without the fix.
- Cost: none beyond that of clients-221.
