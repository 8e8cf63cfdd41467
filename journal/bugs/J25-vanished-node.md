# J25: a node's process vanished once

Seen in a test of an alias switch with paused nodes; see [metadata-fences.md](../metadata-fences.md).

- **Cause.** Unknown. One [lead](../untried-leads.md) is a SIGHUP to an orphaned process group with a paused member.
- **Attempt.** No node exited in 20 switches with pauses of up to 6 s (`alias_switches_with_pauses.py`), so there is no failing test and no fix.
