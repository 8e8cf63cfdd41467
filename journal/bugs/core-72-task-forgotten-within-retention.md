# core-72: a keyed task was forgotten within its retention

A model tester found it: after a raised retention or a clock step, a retry deleted five later listings.

- **Cause.** The task kept the retention of its start, and was dropped by wall-clock time.
- **Fix.** Raising the retention extends the tasks of the index. From feature level 4, the metadata leader also logs the monotonic age of each, at least hourly. Keeping every task until room is needed would have been simpler, but a key that is reused after its retention would have got an old result for much longer.
- **Test.** `ByQueryTimeTest` and `by_query_key_is_forgotten_within_retention.py`.
- **Cost.** A downtime prolongs the retention, and so does each change of the metadata leader, by up to an hour.
