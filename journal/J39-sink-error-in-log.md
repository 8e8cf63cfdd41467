# J39: a sink's error put a document in the node's log

Found by a review.

## Symptom

A sink that quoted an event in its error had that text logged.

## Cause

The publisher logged the text that `last_error` shows only to the role `read`.

## Fix

The log gets the redacted form. Sink credentials stay unencrypted, because a node must send them and would have to store the key beside
them; their [directories are private](limits-11-private-data-directories.md) now.

## Test

`AccessControlIT.showsTheTextOfASinkErrorOnlyToReaders` reads the logs.

## Cost and limits

An operator reads the sink's reason in the consumer's status instead.
