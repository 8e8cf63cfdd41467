# feed-16: a refused sink is accepted after another `_sink` was used

Found by a model tester of the feed. It is a case of [J5](J5-high-sink-cursor.md).

After a refusal and a second sink, the first sink is accepted under another host name, or with another cursor that is still too high.
Events are then skipped, because `ShardDelivery` recognises a refusal by both the URL and the cursor.

Matching the cursor alone was rejected on paper: the second sink passes the same position, and would be refused there. The stored token that J5
describes closes both cases for a sink that stores it; the cost is given there.
The test is `FeedServiceTest.copyOfASinkWithLostEventsIsRefusedAfterTheShardHasPassedItsCursor`.

`refused_sink_is_accepted_after_sink_change.py` remains an expected failure for its second sink, which stores no tokens. J5 shows that no publisher can refuse that one.

## Outcome

Fixed with [J5](J5-high-sink-cursor.md#outcome): a sink without tokens gets no events, and the script passes.
