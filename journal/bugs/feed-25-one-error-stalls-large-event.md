# feed-25: after one error, a healthy sink's large event waited behind hung sinks

Found by a model tester of the second fix of [feed-18](feed-18-hung-sinks-hold-request-budget.md).

- **Symptom.** While other sinks hung, a sink answered one request with 503. Its event of 200 KB then waited 15 s.
- **Cause.** Every failure put a sink in the failure domain of the hung ones, which gets no headroom.
- **Fix.** Only a request that fails after at least 1 s does.
- **Tests.** `PushDeliveryTest.hungSinksDoNotDelayLargeEventsOfAnotherSink` now includes such an error; `feed/one_error_stalls_large_event.py`.
- **Limit.** After a timeout of its own, a sink's next large event still waits with those of the hung sinks.
