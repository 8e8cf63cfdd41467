# clients-52: a running relay exited while Kafka's name did not resolve

- **Found by** a model tester of the clients. During an outage that included the name, the relay exited with "Kafka refused the relay".
- **Cause.** Each retry creates clients, whose constructor throws `ConfigException` for unresolvable names. That counted as permanent.
- **Fix.** It is retried once the same properties have committed a transaction.
- **Test.** `KafkaRelayRestartIT.aRunningRelayWaitsUntilTheBootstrapNameResolvesAgain` and `relay_exits_when_broker_name_does_not_resolve.py`.
- **Cost.** None. A starting relay still exits, so that a mistyped name is noticed.
