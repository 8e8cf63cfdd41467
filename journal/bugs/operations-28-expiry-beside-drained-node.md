# operations-28: expiry stopped beside a drained node

Found by a model tester of operations, on real processes. The fix of [J1](J1-expiry-by-one-clock.md) caused it.

- **Symptom.** One of two nodes was drained and stopped, but not removed. Nothing expired, and health was green.
- **Cause.** A shard with one voter asked that node for its clock, and a majority of two is both.
- **Fix.** A node that is draining and down does not count as a clock. The other then follows the rule for [a sole clock](J1-expiry-by-one-clock.md#a-sole-clock).
- **Test.** `ClockErrorTest.expiryNeedsNoClockOfADrainedAndStoppedNode` fails without the fix.
- **Unchanged.** Expiry still waits for a second node that is down but not drained, because that clock is expected back.
