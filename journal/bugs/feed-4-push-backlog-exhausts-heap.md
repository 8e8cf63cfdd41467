# feed-4: push consumers with a backlog exhausted the heap

A model tester of the feed found it on release 0.2.0; see section 4 of [its findings](../findings/feed.md).

- **Cause.** Each consumer held two requests of up to 10 MiB, without a budget for the node.
- **Fix.** `RequestBudget` reserves 10 MiB before a request is collected, and keeps the collected bytes until the sink answers. Consumers wait for it in order.
- **Test.** `PushDeliveryTest.backlogsOfManyConsumersStayWithinTheMemoryBudget`.
- **Cost.** Hung sinks then delayed the node's other consumers; see [feed-18](feed-18-hung-sinks-hold-request-budget.md).
