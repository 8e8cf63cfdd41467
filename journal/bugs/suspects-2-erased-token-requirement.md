# suspects-2: after an upgrade and a rollback, release 0.3.0 accepts a cursor without its token

Found by a model tester, from D2 of the design review.

## Symptom

One node was upgraded, led a shard, and was rolled back. The sink returned at position 80 without a token, and the consumer ran on with 70 of 100 events.

## Cause

Release 0.4.0 requires a token everywhere, so it dropped two fields of `CursorLimit`: the refused cursors, and the highest position without a token. Each limit that it logged reset them on the replicas of 0.3.0.

## Fix

Both fields pass through every change of the limit. That alone would leave a consumer unprotected whose cursor only an upgraded leader has accepted, so an acceptance also lowers that position, as in 0.3.0.

Always writing 0 was rejected on paper: after a rollback, 0.3.0 would refuse a cursor from level 1 for good, because it cannot adopt one. The fields are not gated, because a state machine must not ask for the level, and 0.4.0 reads them.

## Cost and limit

A few bytes in each limit. An upgraded leader does not clear a refused cursor, so 0.3.0 refuses a repaired sink that is at exactly that position, until the upgrade is repeated.

Tests: `SecondLevelFieldsTest`, `upgraded_leader_erases_token_requirement.py`.
