# clients-58: the relay did not start with the documented Kafka permissions

- **Found by** a model tester of the clients. Its error named neither the permission nor the topic.
- **Cause.** The manual omitted `DescribeConfigs`. The relay needs it to check that its cursor cannot expire, so the manual was wrong.
- **Fix.** The manual lists it, and the error names it and the topic.
- **Test.** `relay_needs_undocumented_permission.py`, which now requires that message, grants the permission, and checks the delivery.
- **Cost.** None.
