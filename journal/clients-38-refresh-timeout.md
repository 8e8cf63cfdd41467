# clients-38: the Java client hid a refresh timeout

- **Found by** a model tester of the clients. A search missed a write that had returned `Saved` with `WAIT_FOR`.
- **Cause.** `PendingWrite` ignored `refresh_timed_out`.
- **Fix.** `Saved.refreshTimedOut` has it.
- **Test.** `WriteRetryTest.reportsARefreshThatTimedOut`. The script only looks for the field's name.
- **Cost.** A record pattern for `Saved` needs a sixth component.
