# feed-14: a consumer is `running` again if its alias's other write index was deleted first

Found by a model tester of the feed, in the fix of J4.

Only an alias change recorded that the alias had another write index. If it got that index below feature level 2 or by a deletion, and
that index was deleted before the alias returned, nothing recorded the gap.

`DeleteIndices` now records it too, at no cost. The test is
`AliasConsumersTest.consumerStaysLeftBehindAfterTheDeletionOfAWriteIndexFromLevelOne`.
