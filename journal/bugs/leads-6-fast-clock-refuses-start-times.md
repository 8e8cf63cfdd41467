# leads-6: one write under a fast clock made later start times get 410

Found by a model tester of the area `leads`, on real processes of 0.2.0.

- **Cause.** The event got the next day's timestamp. Once it was trimmed, every start time before that lacked an event.
- **Fix.** Entries are dated by [`ClusterClock`](leads-3-fast-clock-raises-watermarks.md#fix), from feature level 2, at the cost stated there.
- **Test.** `ClockErrorTest.leaderThatIsAheadRaisesNeitherKeyWatermarksNorEventTimes`. `stepOfAllClocksDatesTheNextWrite` guards the opposite error.
- **What remains.** An event that is already dated in the future, as on a sole node, has the old effect until that time. `startTimeIsAcceptedAfterFastClocksAreCorrected`
  in `ConsumerStartTest` is the expected failure.
- **Failed attempt.** `experiments/lower-stored-times.patch` lowers the stored maximum to the clock. That test then passes, but in
  `timeOfATrimmedEventIsRefusedAlthoughTheClocksWentBackSince` a consumer starts at a trimmed event's `timestamp`, and lacks it without an error.
