# core-27: a consumer's repeated `PUT` got a 400 once its alias had a second index

Found by a model tester of the core, on real processes.

## Symptom

An application that creates its consumer at each start failed, although the consumer was running.

## Cause

`CreateConsumer` required an alias with one index before it looked for the existing consumer.

## Fix

The request of a consumer that still follows its alias resolves to the index of that consumer.

## Failed attempt

The first fix changed only the command. Its unit test passed, but the script still failed, because two checks before the command resolve the
alias too. All three now use `ConsumerSpec.resolveIndex`, and `AliasApiIT` repeats the request over HTTP.

## Test

`AliasConsumersTest.creationCanBeRepeatedAfterItsAliasGainsAnIndex` fails without the fix.
`feed/repeated_put_fails_after_alias_gains_index.py` is the first case.

## Cost and limits

None.
