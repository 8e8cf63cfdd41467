# feed-4: push consumers with a backlog exhausted the heap

A model tester of the feed found it on release 0.2.0; see section 4 of [its findings](findings/feed.md).

- **Cause.** Each consumer held two requests of up to 10 MiB, without a budget for the node.
- **Fix.** `RequestBudget` reserves 10 MiB before a request is collected, and keeps the collected bytes until the sink answers. Consumers wait for it in order.
- **Test.** `PushDeliveryTest.backlogsOfManyConsumersStayWithinTheMemoryBudget`.
- **Cost.** Slow sinks whose requests fill the budget delay the node's other consumers. A sink that has failed gets only queries, which hold nothing.
