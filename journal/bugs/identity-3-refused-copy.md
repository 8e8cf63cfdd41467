# identity-3: a refused copy invalidates the marker of the running node

Found by a model tester of the fixes for node identity. The fix of [operations-1](operations-1-former-data-path.md) caused it.

## Symptom

n2 has moved to another path on its machine. Its former service starts twice at the old path, and is refused. Later n2 restarts while n1 is down.
It is suspect, so writes stall, and `trust-disk` calls its current disk old.

## Cause

A start writes `DISK_ID.latest` before any peer can refuse it. The file then named the copy's marker, with a higher run number.

## Failed attempt

A running node read the file every 200 ms, and wrote its own run there if it named another marker. That was thought safe, because a process that
outlasts the copy's start could as well keep running. But a replaced process that resumed only to shut down made its old disk current again,
and [writes were lost](cluster-1-replaced-process-revalidates-old-disk.md). The renewal was undone: nothing local shows whether the copy has voted.

| Rejected on paper | Why |
|---|---|
| The refused process restores the file | It can also end on a bound port, or by a signal. |
| A lock by disk id refuses the second start | A hung process would prevent its own replacement. |

## Fix

The original is outdated only once the copy has voted or logged an entry. A suspect run therefore writes `DISK_ID.latest` before the first such change is
reported as durable, which includes `trust-disk`, and not at its start. A refused process never gets that far.

Deferring the write for every run was rejected on paper: a trusted process that hangs before its first entry would write the file after its replacement, as in cluster-1.

## Tests

`RestartMarkerTest.copyThatNeverVotesLeavesTheMarkerValid`, and `refused_copy_invalidates_marker.py`. The other cases of that class now store a vote in each run.

## Cost

None.
