# discovery-13: four requests that OpenSearch accepts get a 400 that no page lists

A model found them by comparing 0.4.0 with OpenSearch 3.5, with `search/opensearch_options_get_unlisted_400.py`. Each 400 named its cause.
All four are now answered, and the script requires that.

| Request | Decision |
|---|---|
| `shard_size` in a `completion` | Accepted. Each node returns its best `size` options, so it changes no result. `CompletionTest.shardSizeChangesNoResult` tests it. |
| `analyzer` in a `completion` | Accepted. We first refused it, because it seemed to change the answer. But OpenSearch 3.5 returned the same option with `simple`, `keyword` and `whitespace`, and only checks that the analyzer exists. `CompletionTest.analyzerMustExistButChangesNoResult` tests it. |
| `ctx._source.sku += 1` on a string | Joined as in Painless, which `UpdateScriptTest` tests. A string that is itself a number stays refused: a counter that was sent as `"20"` would be saved as `"201"`. `search/number_is_not_appended_to_digits.py` is an expected failure. |
| `GET /_tasks?detailed=true&actions=*byquery` | Answered in OpenSearch's form, with only the running tasks. Programs use it to wait until no task runs, so it reads the latest cluster state. The list without these parameters keeps its released form. `TaskApiIT.listWithActionsHasATaskOnlyWhileItRuns` tests it. |

## The tests without the fix

A second model reverted all four fixes later. Each of the three named tests, and one row of `UpdateScriptTest`, failed with the former 400.
