# core-23: writes with many new dynamic fields timed out

Found by a model tester of the core, on real processes. A search for the cause of an intermittent timeout in `DocumentApiIT` found the second case.

## Symptom

On a healthy cluster with 128 shards, a bulk with 200 new fields got 500 for its items. So did some of 60 concurrent updates of one shard,
each with a new field.

## Cause

Each change of the metadata stored the fields of one entry of one shard. All other proposals lost, logged the winner and tried again.

## Fix

`MetadataMappingRegistry` collects the proposals that arrive on its node during a change, and maps their documents onto the current
definition in the next one. `WriteQueue` lets waiting requests propose concurrently, up to 1 MiB of evaluation.

## Failed attempts and rejected options

Merging the proposed mappings as JSON was rejected on paper: an outdated proposal would revert parameters that a user had changed meanwhile.

## Test

Without the fix, the two cases of `DynamicFieldBatchTest` reach definition versions 29 and 65, against a limit of 10.
`writes/new_fields_on_many_shards_time_out.py` is the first case.

## Cost and limits

A document with a new field is mapped twice more, on a worker thread. Nodes still compete, so a burst takes about one change for each node.
