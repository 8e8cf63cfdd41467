# guards-5: bulks with completion contexts make searches stall or fail

- **Found by:** A model tester, on real processes.
- **How it showed:** One client sent bulks of 1,000 listings, each with two completion inputs and 60 contexts. A search waited 10 s and got a 503.
- **Cause,** read in the code: Write admission missed the cost in two ways. Only a flush builds the FSTs, so buffered listings counted as indexed, and the refresh paid for all of them.
  And the smallest window, 256 KiB of sources, held seconds of such work.
- **Fix:** An indexing step flushes once 2 MiB of completions are buffered. From feature level 4, the sources of an index with completion contexts count 16 times. The rate is measured in the same unit,
  so the weight only scales the bounds of the window. The two changes were not tried separately.
- **Test:** `CompletionTest.batchOfManyContextsIsFlushedBeforeTheRefresh`, and `limits/completion_bulks_fail_searches.py`, whose slowest search fell from 10.1 s to 0.3 s while 5,769 listings were indexed.
- **Cost:** Bulks of completions write smaller segments, and the largest window of such an index is 1 MiB of sources.
- **Limit:** One log entry still holds up to 256 documents. Far more contexts in each can delay a refresh, like other expensive documents (limits-19).
