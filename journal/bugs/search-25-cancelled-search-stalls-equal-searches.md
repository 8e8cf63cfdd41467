# search-25: a cancelled search stalls equal searches behind a paused node

Found by a model in `DistributedComparisonTest`, once its cluster [no longer ran for 20 ms first](../checks-that-could-not-fail.md#eased-tests). It was not shown on real processes.

- **Symptom.** One search timed out after 30 s, although only one of 24 nodes was faulty.
- **Cause.** A search whose client has gone sends no hedge, and waits for its outstanding queries. If one went to a paused node, that takes the whole timeout.
  Equal searches on that coordinator join it meanwhile, and time out with it. A client that gives up on a paused node and retries does just that.
- **Wrong guesses.** A fetch of a large document, which is never hedged; and a hedge that was refused for memory.
- **Fix.** `SearchClient.examineCall` fails a cancelled search's call once it is a second old. The searches that joined it then run by themselves.
- **Test.** `SearchServiceTest.joinedSearchDoesNotWaitForAPausedNodeAfterTheCancellationOfTheFirst` times out without the fix.
- **Cost.** None was measured. A joined search can still wait for that second.
