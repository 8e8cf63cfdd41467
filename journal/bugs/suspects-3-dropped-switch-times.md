# suspects-3 and suspects-19: beside release 0.3.0, a retry through an alias is written twice

Found by a model tester, from D3 of the design review.

## Symptom

A keyed write named an index, and its retry named an alias that had since left it. The retry was applied again if a node of 0.3.0 led that index (suspects-3), or coordinated it after a rollback (suspects-19).

## Cause

Release 0.3.0 hides an outcome of another name if it was written after the alias had left, by the switch times in fingerprints and in the cluster state. Release 0.4.0 stored none, and wrote constants that always hide.

## Options

| Option, on paper | Result |
|---|---|
| The opposite constants | A leader of 0.3.0 would drop the second half of a dual write. |
| Two lookups, one that hides and one that does not | Fixes suspects-3, but not a coordinator of 0.3.0, which reads the times from the state. |
| Keep the times at level 2 | Chosen. A node of 0.3.0 answers as it would without the upgrade. |

## Fix

At level 2, each switch is dated as in 0.3.0, and the time goes into fingerprints, backups and restores. This release never compares those times, and stores no new ones from level 3.

## The same mistake elsewhere

The production code was searched for other fields of 0.3.0 that are skipped or ignored. The only other one was that of [suspects-2](suspects-2-erased-token-requirement.md).

## Outcomes without a name (L15)

With real times, every keyed write at level 2 can record its name, not only one to a former write index. The second half of a dual write then gets the 422 of level 3 instead of the first half's response.
The cost is that level 2 detects the reuse of a key by 40 bits of the request's hash, for all writes.

Outcomes that an earlier release stored at level 2 remain without a name, for one retention. A retry and such a dual write leave the same bytes there, so the only other answer is a 422 for both.
That would fail every ordinary retry across a switch, which those releases promise to answer, so it was not built.

Tests: `OutcomeLevelTest`, `SecondLevelFieldsTest`, `mixed_releases_double_retry_under_alias.py`, `rollback_doubles_retry_under_alias.py`.
