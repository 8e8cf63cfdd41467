# operations-4: a backup that verifies cannot be restored

Found by a model tester of operations.

## Symptom

`restore` got a 400 after a field name of 400 CJK characters, a lowered field or depth limit, or 101 aliases. A deep `_meta` made the
manifest unreadable, and a `null_value` of `1.50e1` changed its spelling.

## Cause

The stored definition went through the parser, the normalizer and the limits of a new index. The command also read it with the
client's parser, and converted the manifest from a tree to a record.

## Fix

`RestoreSpec` keeps the mappings as they are, and checks only that a shard can open them. Every envelope of a definition (the description,
the manifest and the request) is read by `Json.parseEnvelope`. `UpdateAliases.addAll` adds any number of aliases with one copy of the state.

## Test

`RestoreIT.storedDefinitionIsRestoredDespiteTheLimitsOfNewRequests`.

## Cost

`PUT /{index}/_restore` no longer normalizes hand-written mappings.

## Rejected options and remaining cases

- Refusing to lower a limit would not help existing backups.
- Sending the definition as a JSON string avoids the limits too, but released nodes refuse it.
- Adding aliases in groups of 100 copies the state once per alias, on the metadata leader's loop.
