# operations-89: a cancelled replay counts changes that the index lacks

A model tester found it in the unreleased restore of by-query tasks. A replay starts with the first task's counts. If it was cancelled, they stayed, and the key answered 200 with `deleted: 500` while 490 matches remained.

A task that ends within its replay now gets the 409 which says that the index may lack the counted changes. That covers failures and deleted credentials too.
The test is `ByQueryRestoreTest.cancelledReplayReportsThatItsCountsAreNotStored`.
