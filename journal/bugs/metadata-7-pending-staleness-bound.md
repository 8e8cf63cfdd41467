# metadata-7: a lowered `max_staleness` was not listed as pending

Found by a model tester (HTTP and metadata).

## Symptom

After a 504, `/_cluster/fences` was empty while an isolated replica still served under its former lease.

## Cause

The fence of [leads-7](leads-7-pending-definition.md) did not wait for search leases.

## Fix

A change of this setting also has the type `max_staleness`, which does.

## Test

`StaleNodeTest.aLoweredStalenessBoundIsPendingWhileAnIsolatedReplicaHoldsItsLease`.

## Cost and limits

One more refresh for such a change. It holds from feature level 2.
