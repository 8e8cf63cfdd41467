# search-42: a node answered no search for 10 s after the faults had ended

- **Found by:** The simulator's [check of final searches](../checks-that-could-not-fail.md), in seed 1117. It was not tried on real processes.
- **How it showed:** The faults ended at 35.0 s, and one node gave no response until 47.8 s.
- **Cause:** A trace of that node showed one search whose query and both hedges were lost in partitions. It awaited them until 1 s after its timeout, as documented.
  Four equal searches joined it, 3 to 23 s after its start. None could have used its result, because a lease ends 1.7 s after the start of its search.
- **Fix:** A search joins only an execution that is younger than that. Otherwise it takes its place for later searches.
- **Test:** `SearchServiceTest.searchDoesNotJoinOneWhoseResultWouldBeTooOld` gets a 503 after 26 s without the fix.
- **Cost:** A stalled search that clients repeat starts one more execution every 1.7 s. The first search, and those that joined it in time, still wait.
