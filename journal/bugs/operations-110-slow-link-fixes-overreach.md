# operations-110 and operations-111: the fixes for slow links slow down fast ones

A model tester found both, as regressions of the [fixes of clients-158 and clients-153](clients-153-backlog-over-slow-link.md).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| operations-110 | A feed reader stayed with a node that sent 2 KiB/s, beside two fast ones. | Every read's timeout restarted with each byte. | It restarts only after two nodes have timed out, and until a response is in time. |
| operations-111 | Requests shrank to 64 KiB for a sink that took 1 s and refused every third. | Any failure after a second counted as a slow link. | It takes two large requests that fail in a row. Counting only failures after 15 s was tried first, and missed shorter timeouts. |

The tests are `FeedProcessorTest.readLeavesSlowNodesForAFastOne`, `clients/feed_reader_stays_on_slow_node.py` and `feed/failing_sink_shrinks_requests.py`.
