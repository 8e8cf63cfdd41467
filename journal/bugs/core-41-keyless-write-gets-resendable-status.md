# core-41: a saved write without a key got a status that clients resend

Found by a model tester of the core. The fix of [limits-7](limits-7-source-filter-on-http-thread.md) caused it.

- **Symptom.** An update whose `_source` patterns exceeded the timeout got 504. The official clients resend after that, and each attempt made an event.
- **Cause.** Only `PendingWrite` chose the status by the key. `SourceRenderer` and the timeout of `filter_path` always answered 504.
- **Fix.** `SourceRenderer` answers 500 unless every write of the request has a key. The timeout of `filter_path` is always a 500, because the HTTP layer
  does not know the keys of a bulk's items.
- **Tests.** `WorkLimitsIT`, `FilterTimeoutTest`, `retries/keyless_update_gets_resendable_504.py`.
- **Cost.** Clients do not resend a read or a keyed write whose `filter_path` times out.
