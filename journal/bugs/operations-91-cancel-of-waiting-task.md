# operations-91: the cancellation of a restored task has no effect

A model tester found it in the unreleased restore of by-query tasks. A task that awaits its retry is stored as completed, so `_cancel` answered 200 and changed nothing. The client's retry then deleted 490 documents.

A cancellation now drops the task's plan, and its key gets the 409. The test is `ByQueryRestoreTest.cancellationOfAWaitingTaskHolds`.
