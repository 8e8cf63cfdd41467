# clients-15: Two relays keep fencing each other, or the second exits

A model tester of the area `clients` found it on real processes of release 0.2.0. Section 15 of [its findings](../findings/clients.md) has the
trigger, and a cause that was read in the code but not confirmed.

- **Cause.** A fenced relay gave its successor 2 s to commit a record, and then fenced it in turn.
- **Fix.** It waits for up to 30 s, for as long as the coordinator shows a new epoch or an open transaction.
- **Test.** `KafkaRelayRestartIT.aFencedRelayWaitsForASlowSuccessor` and `two_relays_fence_each_other_indefinitely.py`.
- **Cost.** Delivery pauses for up to 30 s if the successor dies while it starts, and after any fencing on brokers before 3.0.
- **Second fix.** Relays still took turns if a transaction of one record needed over 30 s. `TakeoverTimer` now waits without a deadline while
  the successor's transaction is open, and doubles its timeout, up to 16 minutes, if none begins. A relay also counts as superseded once it has
  committed its session record, not only after its claim; otherwise two starting relays could fence each other between those steps.
  `TakeoverTimerTest` covers the timer. Repeated deaths of a starting successor, or repeated fencing on brokers before 3.0, lengthen the pause.
- **Planted again.** The Java test fails with the fix disabled.
