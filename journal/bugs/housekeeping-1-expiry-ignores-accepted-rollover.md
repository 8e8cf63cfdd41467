# housekeeping-1: expiry ignored a rollover that had its 200

A model tester raised `index.expiry.after` from 1 s to 365 days with `_rollover`, and killed the metadata leader after the 200. Expiry then
deleted 50 to 150 of 600 listings, and default feeds showed nothing.

## Cause

A shard expired by the definitions in its own log. Only the metadata leader sends `BeginRollover`, after the response.

## Fix

| Option | Verdict |
|---|---|
| Answer the rollover once every shard has logged its start | Covers only a 200. A `PUT _settings` that got a 504 has the same race at the next leader, and so has a sole voter on an old disk. |
| Have each shard's leader log the start itself | Shortens the interval, but does not close it. |
| Check the cluster state's definitions too, under a metadata lease (chosen) | One rule for every way in which a log can lag. It needs no new form, so it holds at every feature level. |

`Expirer` asks `MappingRegistry.findCurrentDefinitions` in the step that logs the deletions. Waiting until the shard has the same versions would
have been simpler, but writes that add fields keep the versions apart.

## Test

`ExpirySafetyTest.acknowledgedRolloverHoldsBeforeTheShardHasLoggedIt` drops the start command, and in its second case also the state.

## Cost

A leader whose node cannot reach the metadata leader expires nothing meanwhile. Like leased reads, the check relies on clock rates. A deletion
that was logged before the acknowledgement can still commit after it.
