# leads-7: the list of fences omitted a setting that did not hold yet

Found by a model tester (leads).

## Symptom

(a) `PUT _settings` got a 504, `/_cluster/fences` was empty, and a node that was cut off still saved keyless writes. (b) `PUT /_feed/{name}`
got a 504 and created nothing, although the manual said that the shards finish it.

## Cause

(a) A change of settings raised a fence that only its own request awaited. (b) One status stood for two cases: stored but not logged by all
shards, and an unanswered submission.

## Fix

(a) A requested change of settings or mappings is a pending fence of the new type `definition`. Its controller logs the definitions and then
the fence in every shard. It does not refresh, which would make edits visible despite `refresh_interval: -1`.

(b) has no fix: a coordinator without an answer cannot know whether its submission arrived, and one that kept resubmitting after its 504
would bring back feed-10. The reason now says "is stored" exactly in the first case, and the manual says to repeat the request in both.

## Test

`PendingFenceTest.aSettingIsPendingUntilEveryShardHasLoggedIt`. Case (b) of `metadata/pending_change_is_misreported.py` now checks the reason
and the repetition, which is less than it required before.

## Cost and limits

Two more metadata commits for each such change. The type is stored only from feature level 2.
