# feed-9: abandoned long polls blocked the queue's reads

A model tester of the feed found it on release 0.2.0; see section 9 of [its findings](../findings/feed.md).

- **Cause.** A waiter ended only with an append or its timeout.
- **Fix.** It also ends when its client closes the connection.
- **Test.** `QueueServerTest.longPollEndsWhenItsClientClosesTheConnection`.
- **Cost.** A client that half-closes its connection cannot wait for events.
