# metadata-6: `backup` and `load` failed without a metadata majority

Found by a model tester (HTTP and metadata).

## Symptom

Both got 503 for `GET /{index}` or `/{index}/_alias`, although a backup of a named index is promised to need no majority.

## Cause

The first fix of [history-6](history-6-stale-node-answers.md) made those reads require the metadata lease.

## Fix

That part is undone. Instead, an index that gains an alias is fenced, so one of its shards can again confirm what a node lists.
The script still failed after that: the fix of clients-8 had made `load` ask the metadata leader for the feature level. It now asks any node.

## Test

`StaleNodeTest.describesAnIndexOnlyWhileItHasMissedNoNewAlias`, `LoadIT.readsTheFeatureLevelWithoutTheMetadataLeader`, `commands/commands_need_metadata_majority.py`.

## Cost and limits

Adding an alias waits for every shard of the index, from feature level 2. A node that is cut off can omit a dynamic field from the mappings.
