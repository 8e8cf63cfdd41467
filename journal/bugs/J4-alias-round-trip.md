# J4: a consumer was `running` again after its alias had moved away and back

Known from the review in [retries-across-aliases.md](../retries-across-aliases.md), and shown by a model tester of recorded
histories. The consumer lacked the writes in between, with `running`, no `last_error` and a lag of 0.

## Cause

`left_behind` was derived from the current aliases alone.

## Fix

The metadata records `missedAlias` in the consumer once the alias's name writes to another index. The consumer then stays
`left_behind`, and after the alias has returned, `last_error` says why. An alias that is removed and added again, with no other
write index in between, sent no write elsewhere, and leaves no mark. Repeating the consumer's `PUT` does not clear the mark,
because a client may do that at every start.

## Tests

`AliasConsumersTest.consumerStaysLeftBehindAfterItsAliasWroteToAnotherIndex` failed before the change. Its first version failed in its own
set-up, with two write indices.

`AliasApiIT.aliasLeavesItsConsumersBehindOnlyIfTheRequestNamesThem` asserted the bug: `running` after the switch back. It now
expects `left_behind` and the error. It then creates the consumer again and expects `running`, so that its last step still
checks a change of state.

## Cost

A field in the cluster state, from feature level 2. The metadata does not know whether any write went to the other index, so a
round trip without writes is reported too. Only a new consumer is `running` again.
