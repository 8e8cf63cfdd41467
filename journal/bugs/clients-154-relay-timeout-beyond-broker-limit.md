# clients-154: the relay asked for a refused timeout for ever

A model tester stopped a broker with `transaction.max.timeout.ms=30000` during a page of one event. The relay took the outage for a slow event,
doubled its timeout to 40 s, and then failed at the start of every session, without exiting.

A refused timeout is now halved, and that becomes the maximum. If the first timeout is refused, the relay exits and names both settings. Reading the
broker's limit would need a permission on the Kafka cluster. The test is `TransactionLimitsTest.refusedTimeoutIsNotRequestedAgain`, with
`relay_stalls_after_doubling_its_timeout.py` on a real broker. The fix has no cost.
