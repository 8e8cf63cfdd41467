# operations-26: a `left_behind` consumer is `running` after a restore

Found by a model tester of operator's tools.

`restore` dropped a consumer's alias unless it named the consumer's index. The fix, the test and the cost are those of
[operations-7](operations-7-shared-alias-restored-wrongly.md).
