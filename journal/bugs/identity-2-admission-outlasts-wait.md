# identity-2: a former sole voter leads although its peers are reachable

Found by a model tester of the fixes for node identity.

## Symptom

An index grows from one replica to three. Its first node stops answering, and is restored from an old snapshot at another address. Both peers
are reachable, yet a get of a saved document gives 404 there, in 3 of 4 runs. In one, 10 acknowledged writes were lost.

## First attempt, which was not enough

The [wait of a suspect sole voter](J9-undetected-old-disks.md) was 3 s, and the peers probe the former address for the same 3 s before they admit the
new process. A node that knows any peer's address after the first 3 s now waits 6 s more: one probe for each end of the connection. Waiting only while
a handshake is pending was rejected on paper: the node cannot see a probe that follows its own acceptance of a connection.

One run passed, and that was wrongly taken as proof. Two of the next four failed. The log of one showed that the replica had committed entries of its own
within 4 s of its start, long before the wait ended.

## Second cause and fix

The peers' answers showed a later membership, which correctly ended the recovery. The replica then became a follower whose own log still had one voter,
and elected itself at the next tick, unless the real leader's append came first.

Recovery now records the position of the log that showed other voters. While a suspect is behind it and is the only voter of its own log, it does not
campaign. If no leader appears within an election timeout, it recovers again, because the peer may have lost an uncommitted membership change.

## Tests

`SuspectReplicaTest.formerSoleVoterDoesNotElectItselfAfterRecovery` and `RouteMembershipCheckTest`. The tester's case passed in 5 of 5 runs on real processes.

## Cost and limit

In a cluster of several nodes, a group of one voter waits 9 s after a reboot, instead of 3 s. The wait is still a timeout, for the reasons in J9: an old
disk that is cut off for longer leads.
