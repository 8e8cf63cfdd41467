# metadata-13: an update that returned 12 bytes got 413 in a large bulk

**Found by** a model tester of fences and health. 0.2.0 passes, because it did not reserve returned sources.

**Symptom.** In a bulk between 1/16 and 3/32 of the heap, each update with `_source` got 413 on an idle node.

**Cause.** Results were admitted only while half of the request memory was in use, and the bulk's own body counted.

**Fix.** `ByteBudget.reserveForResults` raises that half by the request's own body, up to 7/8. Ignoring the body altogether was
rejected: one request could then hold 5/4 of the budget, and every small write would get 429.

**Tests.** `HttpServerTest.largeBodyShedsOnlyTheResultsOfOtherRequests`; `large_bulk_refuses_small_returned_source.py` passes.
`resultsThatNeverFitBesideTheirOwnBodyAreTooLarge` asserted this bug, with a body and results of 30% each. Its body is now 60%.

**Cost.** A large body and its results can hold 7/8 of the budget instead of 3/4. Beyond that, the items still get 413.
