# A by-query task without an index stored a field of level 4 at level 3

Found by a model that reviewed the new formats before the release. No release had it.

## Symptom

At level 3, a keyed `_update_by_query` named a pattern that matches no index. A node that was then rolled back to 0.4.0 could not read the cluster state, and did not rejoin.

## Cause

A completed task keeps its `scan` if all its targets are pinned, which happens only from level 4. That is also true of no targets.

## Fix

`FinalScans.createScan` asks for the level itself. It costs nothing. Since [core-87](core-87-backup-repeats-definitions.md), no completed task keeps a scan, and that class is gone.

## Test

`rollback_to_previous_release.py` now stores a load and two keyed tasks in each mix of releases, one of them without an index. It failed without the fix.
