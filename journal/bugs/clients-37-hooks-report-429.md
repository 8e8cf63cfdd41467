# clients-37: two hooks reported 429 for a saved write

- **Found by** a model tester of the clients. A response was lost, and the whole resend got a 429.
- **Cause.** The Java and JavaScript hooks converted only a bulk's items.
- **Fix.** They report a 504 for the request too, as Python's does.
- **Test.** `OfficialClientRetryIT.aRejectedResendOfOneWriteHasAnUnknownOutcome`.
- **Cost.** With HttpClient's automatic retries, every 429 becomes a 504, also for a search.
