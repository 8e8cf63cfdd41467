# clients-38: the Java client hid a refresh timeout

- **Found by** a model tester of the clients. A search missed a write that had returned `Saved` with `WAIT_FOR`.
- **Cause.** `PendingWrite` ignored `refresh_timed_out`.
- **Fix.** `Saved.refreshTimedOut` has it.
- **Test.** `WriteRetryTest.reportsARefreshThatTimedOut` and `java_client_hides_refresh_timeout.py`.
- **Cost.** A record pattern for `Saved` needs a sixth component.
