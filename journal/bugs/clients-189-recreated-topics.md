# clients-189, clients-190: a running relay does not check a recreated or deleted topic

Found by a model tester of the connectors, on real processes.

- **Symptom.** After the deletion of `TOPIC` or `TOPIC.cursors`, the relay's producer made the brokers create it with one replica, and the relay
  released history (clients-189). Without `auto.create.topics.enable`, a relay whose cursor topic was deleted retried without end (clients-190).
- **Cause.** `PageWriter` compared only the event topic's id, and the next session took any new event topic for the operator's. `KafkaRelay.run`
  read the cursor topic for a newer owner before it checked that the topic exists.
- **Fix.** Each transaction with a cursor compares the ids of both topics. The relay prepares the topics before it looks for a newer owner, and
  checks the replication of each new cursor topic. If the stored cursor belongs to a deleted event topic, the relay refuses a successor that has no
  setting of its own and less replication than the cursor topic. `--accept-consumer` no longer applies once the process has written a cursor.
- **Rejected.** Kafka's producer has no option against the automatic creation. A comparison with the replication in memory would pass after a
  supervisor's restart. A check before each transaction would exit sooner, but also between an operator's deletion and creation of the topic.
- **Cost.** A page without events needs one more metadata request. An operator who recreates the topic with fewer replicas must give it a setting.
  The relay notices a missing cursor topic only at its producer's timeout, up to two minutes after the next event.
- **Limit.** If both topics are deleted, nothing records their replication. The relay still refuses an automatically created cursor topic for its cleanup policy.
- **Tests.** `KafkaRelayReplicationIT`, `relay/running_relay_creates_unreplicated_topic.py` and `relay/relay_retries_without_end_after_cursor_topic_deletion.py`.
