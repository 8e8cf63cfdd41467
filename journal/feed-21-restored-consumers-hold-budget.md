# feed-21: restored consumers with a slow sink delay healthy sinks

Found by a model tester (connectors). Open; no fix has been tried.

32 restored consumers with a backlog were resumed, and their sink took 5 s. An event of another index then reached its healthy sink after
10 s, and after 5.4 s in a second run. With 4 or 8 consumers, or without the restore, there was no delay.

By the code, `BatchCollector.queryFormerCursors` calls the sink while it holds a full reservation of the request budget.
`feed/slow_sink_of_restored_consumers_stalls_others.py` is an expected failure.
