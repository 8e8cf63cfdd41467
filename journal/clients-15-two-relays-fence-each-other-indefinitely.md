# clients-15: Two relays keep fencing each other, or the second exits

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 15 of [its findings](findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

- **Cause.** A fenced relay gave its successor 2 s to commit a record, and then fenced it in turn.
- **Fix.** It waits for up to 30 s, for as long as the coordinator shows a new epoch or an open transaction.
- **Test.** `KafkaRelayRestartIT.aFencedRelayWaitsForASlowSuccessor` and `two_relays_fence_each_other_indefinitely.py`.
- **Cost.** Delivery pauses for up to 30 s if the successor dies while it starts, and after any fencing on brokers before 3.0.
- **Limit.** Relays can still take turns while a transaction of one record needs over 30 s.
