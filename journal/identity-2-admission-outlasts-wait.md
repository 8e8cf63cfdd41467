# identity-2: a sole voter's wait ends before its peers admit it

Found by a model tester of the fixes for node identity.

## Symptom

An index grows from one replica to three. Its first node stops answering, and is restored from an old snapshot at another address. Both peers
are reachable, yet a get of a saved document gives 404 there, in 3 of 4 runs. In one, 10 acknowledged writes were lost.

## Cause

The [wait of a suspect sole voter](J9-undetected-old-disks.md) was 3 s. The peers probe the former address for the same 3 s before they admit the
new process, so no message arrived in time. The simulator has no handshake, and did not show this.

## Fix

A node that knows any peer's address after the first 3 s waits 6 s more: one probe for each end of the connection.

Waiting only while a handshake is pending was rejected on paper: the node cannot see a probe that follows its own acceptance of a connection.

## Test

`RouteMembershipCheckTest`. The tester's case passes on real processes.

## Cost and limit

In a cluster of several nodes, a group of one voter waits 9 s after a reboot, instead of 3 s. The wait is still a timeout, for the reasons in J9: an old
disk that is cut off for longer leads.
