# clients-159: a running relay began to use added partitions

Found by a model tester of release 0.4.0.

- **Symptom.** A relay ran with `--partitions 4` on a topic of 2. The topic grew to 4, and after a broker outage 17 of 40 documents had events in two partitions.
- **Cause.** Each session took the option for the operator's consent, which only a start gives.
- **Fix.** The option counts only if the topic had that many partitions at the relay's first session.
- **Tests.** `KafkaRelayIT.laterSessionUsesNoPartitionThatWasAddedWhileTheRelayRan`, and `relay/running_relay_uses_added_partitions.py`.
- **Cost.** None.
