# feed-21: restored consumers with a slow sink delayed healthy sinks

Found by a model tester (connectors).

- **Symptom.** 32 restored consumers with a backlog were resumed, and their sink took 5 s. An event of another index then reached its healthy
  sink after 10 s, and after 5.4 s in a second run. With 4 or 8 consumers, or without the restore, there was no delay.
- **Cause.** `BatchCollector` queried the former cursors, shard after shard, while it held a full reservation of a request budget.
- **Fix.** `ConsumerPublisher` sends that query before it reserves, once for all its shards that need it. A collection no longer calls a sink.
- **Tests.** `RestoredConsumerTest.queriesOfASlowSinkDoNotDelayAFastSink`, and `backup/slow_sink_of_restored_consumers_stalls_others.py`.
- **Cost.** None.
