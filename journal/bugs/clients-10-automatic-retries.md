# clients-10: the Java hook missed HttpClient's own resends

- **Found by** a model tester of the area `clients`, with `setAutomaticRetriesDisabled(false)`. One item made two events.
- **Cause.** `IdempotentTransport` counts response consumers. HttpClient's `AsyncHttpRequestRetryExec` discards a response that it retries without
  calling the consumer, and counts attempts in its `Scope`, which the consumer does not get.
- **Fix.** `AutomaticRetries` reads by reflection whether the client's chain has that handler. If so, or if it cannot tell, the hook reports
  every item's 429 as unknown.
- **Test.** `OfficialClientRetryIT.itemsThatAnAutomaticRetryRejectedHaveAnUnknownOutcome`. `theHelperRetriesItemsThatTheFirstAttemptRejected`
  fails if the private fields change.
- **Cost.** With automatic retries, `BulkIngester` no longer retries a 429.
- **Rejected on paper.** An interceptor after `ChainElement.RETRY` sees every attempt, but needs a factory that takes the builder. Existing
  programs would stay exposed, or all lose their retries of a 429.
