# metadata-8: a stored credential got 503 although a shard was available

Found by a model tester (HTTP and metadata).

## Symptom

Without a metadata majority, feed commits, a consumer's status and new points in time got 503 for an available index.

## Cause

The fix of [J38](J38-isolated-node-credentials.md) asked only enough shards to cover all nodes, and those had no majority.

## Fix

The node asks one shard, and after 100 ms all of them.

## Test

`StaleNodeTest.confirmsItsCredentialsByTheOnlyShardThatItReaches`.

## Cost and limits

During such an outage, one request can cost a message to every shard.
