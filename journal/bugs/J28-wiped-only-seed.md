# J28: the only seed is wiped, and cannot find its cluster

Found by a simulation test, as [two-voters](../two-voters.md) records. A model tester of request histories showed it on real processes.

## Symptom

The wiped node answers 503 indefinitely, although the other two nodes run and send it Raft messages.

## Cause

A node without a cluster state asked only its seeds, and knew no other address.

## Fix

The handshake carries the sender's address, and a node without a state also asks every node that has connected to it.

## Test

`IdentityIT.wipedNodeThatIsItsOnlySeedRejoins`.

## Cost and limit

An empty node joins any running cluster that knows its name and address, even if none of its seeds belongs to that cluster. Stop every
node of an old cluster before forming a new one at its addresses. A seed that held no replica is found only when a node contacts
it, such as for a health request.

[cluster-3](cluster-3-wiped-last-seed-cannot-rejoin.md) has since narrowed which clusters answer.
