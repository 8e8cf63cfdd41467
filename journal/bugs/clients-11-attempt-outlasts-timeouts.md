# clients-11: one attempt of the Java client outlasted both timeouts

- **Found by** a model tester of the clients. With 16 unreachable nodes in its list, a write was first sent after 80 s.
- **Cause.** `ApiClient.send` tried each node in turn, with 5 s to connect and a full timeout for each.
- **Fix.** An attempt has one deadline. Once connections have failed for a second, it probes the other nodes in parallel with `HEAD /`,
  and sends the request only to the first that reacts.
- **Test.** `NodeFailoverTest.unreachableNodesCostOneConnectTimeout` and `java_attempt_outlasts_its_timeouts.py`.
- **Cost.** One probe of each node after a slow connection failure, and less time for the request itself.
- **Rejected on paper.** Only the deadline: the call would keep its limit, but fail although a node is up.
- **Checked later.** Without the probes and the single deadline, the Java test fails after 60 s.
