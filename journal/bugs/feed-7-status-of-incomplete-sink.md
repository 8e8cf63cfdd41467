# feed-7 and history-8: the status reported a complete sink that lacked events

Found by two model testers, of the feed and of recorded histories.

| Shown | Cause | Fix |
|---|---|---|
| An exact `lag_events: 0` after `PUT _sink` to a silent sink, or while paused | An unknown cursor was replaced by the former sink's acknowledgement. | Until the current sink has answered the leader, the lag is estimated and at least 1, unless nothing was ever acknowledged. |
| `snapshot.state: completed` during a refill | It was derived from the acknowledgement. | It follows the sink's cursor, or the consumer's start while that is unknown. |
| `lag_millis` of 17 s for an event of 31 ms | Without a match in the first page, the time was that of a filtered record. | The first counted block with an event of the consumer is read. |

Reading the code showed a fourth case: a leader that had not yet learned of a new sink answered with the former sink's progress.
It now compares the sink in the request with its own. No test covers that interval.

Logging the sink's identity with each acknowledgement would keep more lags exact. It was not built: it needs a new format, and a
sink can also be restored under its old address.

`FeedServiceTest.statusReportsNoCompleteSinkBeforeTheNewSinkHasEveryEvent` and
`LagTest.ageIsThatOfTheConsumersOwnOldestEventAfterManyOtherRecords` failed before the change.

## Cost

After an election, a push consumer that is paused or whose sink is down shows an estimated lag of at least 1 per shard, even if
it lacks nothing. That figure is not the size of a coming refill. A status reads at most one more block per shard. No format changes.
