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

`DiscoveryTargetsTest`. The tester's case passes on real processes.

## Limit

An empty node without another seed still joins the first cluster that contacts it. As in 0.2.0, an empty node also accepts the state that
a former cluster's metadata leader publishes to its name and address; this was read in the code, and not reproduced. Preventing either needs the cluster's
UUID in the node's configuration.
