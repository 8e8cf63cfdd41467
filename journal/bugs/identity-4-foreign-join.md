# identity-4: a wiped node joins the cluster of a node that is no seed

Found by a model tester of the fixes for node identity. The fix of [J28](J28-wiped-only-seed.md) caused it.

## Symptom

n3 is left over from a former cluster at the same addresses. n2 starts with an empty disk before the other seeds, and joins n3's cluster for good.

## Cause

Every node without a state asked all nodes that had connected to it.

## Fix

Only a node without another seed does so. Any other asks just its seeds, as in 0.2.0.

Asking the other nodes after a timeout was rejected on paper: the seeds can be down for any length of time.

## Test

The tester's case passes on real processes.

## The remainder

An empty node without another seed still joined the first cluster that contacted it. As in 0.2.0, any empty node also accepted the state that a former cluster's
metadata leader published to its name and address.

An empty node now ignores every publication except a bootstrap's. Nodes that are no seeds answer it only under the rule of
[cluster-3](cluster-3-wiped-last-seed-cannot-rejoin.md), which needs a metadata leader, so a leftover node cannot capture it. `RejoinTest` covers both. It replaces
`DiscoveryTargetsTest`, which checked who is asked instead of who is joined.

## Cost and limit

A wiped node whose other seeds are all down waits for one, also if it restarts within 3 s.

A node that is its only seed rejoins a cluster that still has a leader and lists it as a member. That cannot be prevented: its disk, its configuration and all messages are those
of [J28](J28-wiped-only-seed.md), where it must rejoin. Draining the node first tells the two apart.

## Outcome

The two cases now differ in their configuration: a wiped member has [`cluster-uuid`](cluster-9-empty-node-joins-foreign-seed.md#second-fix-a-configured-uuid), and the first node of a new cluster has not. `JoinTest` covers both.
