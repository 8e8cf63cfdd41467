# discovery-13: four requests that OpenSearch accepts get a 400 that no page lists

A model found them by comparing 0.4.0 with OpenSearch 3.5, with `search/opensearch_options_get_unlisted_400.py`. Each 400 named its cause.
One request is now answered. The other three stay refused on purpose, and docs/compatibility.md lists them.

| Request | Decision |
|---|---|
| `shard_size` in a `completion` | Accepted. Each node returns its best `size` options, so it changes no result. `CompletionTest.shardSizeChangesNoResult` tests it. |
| `analyzer` in a `completion` | Refused. The field's `search_analyzer` applies, and an option that would change an answer is never ignored. |
| `ctx._source.sku += 1` on a string | Refused. A counter that was sent as `"20"` would be saved as `"201"`. |
| `GET /_tasks?detailed=true&actions=*byquery` | Refused. Programs use it to wait until no task runs. The list here also has completed tasks and no `nodes`, so such a program would wait without an end, or not at all. |
