# metadata-1: a delayed change of settings undid a later one

Found by a model tester (metadata and expiry), in a check of the fix of feed-10.

## Symptom

A coordinator's links delayed for 11 s. Its client gave up on `expiry.after: 1d`, and set `365d` through another node. When the links
recovered, the setting was `1d`, and expiry deleted 20 of 20 live documents.

## Cause

`DefinitionEditor` waited for the latest state before it submitted. The submission took its known version and started its 5 s only then,
so it claimed to follow the later change. A late `OUTDATED` rejection and the validation of a consumer's start time had the same effect.

## Fix

`MetadataClient.submitPrepared` starts the 5 s with the preparation. After a slower preparation, the submission carries the version from
before it, so it succeeds only if nothing has named its targets since. Settings, mappings, task starts and consumer creations use it.
`DefinitionEditor` derives a command again only if `OUTDATED` arrives within 5 s.

One limit of 5 s for all attempts together was rejected on paper: many concurrent mapping changes would fail on a healthy cluster.

## Test

In `DelayedCommandTest`, `longDelayedSettingDoesNotUndoALaterOne` (a delayed read, a delayed submission) and
`consumerWithADelayedStartValidationDoesNotFollowItsDeletion` fail without the fix.

## Cost and limits

No format changes; the fix needs a coordinator and a metadata leader of this release. A submission that is delayed for over 5 s also gets the 503
if only a dynamic mapping overtook it. The validation of a start time and the submission now share one `timeout`.

These waits still do not count, and were not reproduced: an index creation's wait for a pending deletion of its name, the hashing of a
new password, the check of a stored credential (at most 3 s), and earlier attempts that each took under 5 s.

## A pause before the submission

feed-10's `paused_node_applies_abandoned_change.py` failed once on a busy machine. A review found a window between the HTTP server's check of the connection
and the submission. `metadata/pause_before_submission_applies_change.py` pauses a node there, and lost a saved document in three of three runs; the first
failure itself was not traced.

`RequestAge` now carries the time since that check through the handler, and `submitPrepared` answers 503 after 5 s. It does not reach asynchronous steps.
`DelayedCommandTest.requestThatWasPausedBeforeItsSubmissionChangesNothing` fails without the check. A client that still waits gets that 503 too.
