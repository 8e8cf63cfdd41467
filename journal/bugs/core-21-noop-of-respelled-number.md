# core-21: `detect_noop` dropped a change from 1.1 to 1.10

Found by a model tester (core).

## Symptom

The update was a `noop`, although a keyword field indexes the two spellings as different terms.

## Cause

Jackson's decimal nodes are equal if their values are.

## Fix

Equal values must also have equal text.

## Test

`DocumentApiIT.detectsNoNoopInARespelledNumber`.

## Cost and limits

Such an update of a numeric field is an event too, because it changes `_source`. OpenSearch answers `noop`.
