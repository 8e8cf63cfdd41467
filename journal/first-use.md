# What a first use found

The product was run from a fresh clone on a local cluster, with the official JavaScript client, a sink written from
the protocol page alone, and scripted requests, many of them wrong on purpose. During a reshard, a killed node, a rollover and a
drain, that sink and three pull slices each received exactly the 14,770 acknowledged edits, in order.

| Finding | Decision |
|---|---|
| `"include": "a{1000000000}"` ended a node with an `OutOfMemoryError`. Lucene's work limit covers determinising, but a repetition is written out before that. | The expanded size is computed from the syntax tree first. Wildcard automata, which can double with each character, are charged to the request by their size. |
| Every refresh took 5 s while a node was down. | See [refresh-with-a-replica-down.md](refresh-with-a-replica-down.md). |
| Adding a node with `cluster up` moves the queue's port. A consumer's sink could not change, and a new consumer has a new cursor, so the only way on was a gap or duplicates. | `PUT /_feed/{consumer}/_sink`. It needs no new safety argument, because a publisher takes every position from the sink that it talks to. |
| The JavaScript bulk helper sends one `Idempotency-Key` with all its bulks, so two identical rows without an id, in different bulks, became one document. | The server cannot tell that from a retry. The API page shows keys per item. |
| Habitual options, such as `execution_hint` or `batched_reduce_size`, got a 400. | An option is validated and accepted if no value of it can change the answer. Those that can, such as `dfs_query_then_fetch` or `max_num_segments`, stay refused. |
