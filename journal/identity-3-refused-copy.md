# identity-3: a refused copy invalidates the marker of the running node

Found by a model tester of the fixes for node identity. The fix of [operations-1](operations-1-former-data-path.md) caused it.

## Symptom

n2 has moved to another path on its machine. Its former service starts twice at the old path, and is refused. Later n2 restarts while n1 is down.
It is suspect, so writes stall, and `trust-disk` calls its current disk old.

## Cause

A start writes `DISK_ID.latest` before any peer can refuse it. The file then named the copy's marker, with a higher run number.

## Fix

A running node reads the file every 200 ms, and writes its own run there if it names another marker (`MarkerRenewer`). That is safe: a process that
still runs after the copy's start could as well keep running, and its restart on a valid marker is no different. The peers decide between the two,
and the refused one deletes its marker.

| Rejected on paper | Why |
|---|---|
| The refused process restores the file | It can also end on a bound port, or by a signal. |
| A lock by disk id refuses the second start | A hung process would prevent its own replacement. |

## Test

`RestartMarkerTest.runThatOutlastsStartsOnACopyStaysCurrent`. The tester's case passes on real processes.

## Cost and limit

Five reads a second of a small file in memory. If the copy starts while the node is stopped, or in its last 200 ms, the node's next start is still
suspect, and `trust-disk` can require the deletion of the rollback record. Nothing local shows whether that copy has voted.
