# clients-221: a feed reader stayed on a third slow node

A model tester found it on real processes. The fix of clients-158 caused it, and that of operations-110 left it.

- **Symptom.** `feed tail` printed no event in 240 s with three links of 2 KiB/s before two fast addresses.
- **Cause.** After two timeouts, each part of a body restarted the timeout, so the third node never timed out.
- **Fix.** That takes as many timeouts as there are addresses. Moving on after a late response was rejected, because that response can take half an hour.
- **Tests.** `FeedProcessorTest.readLeavesSlowNodesForAFastOne` now has three slow nodes, and failed without the fix. The script is `clients/feed_reader_stays_on_third_slow_node.py`.
- **Cost.** If the reader's own link is slow, a large page first takes one timeout for each address.
