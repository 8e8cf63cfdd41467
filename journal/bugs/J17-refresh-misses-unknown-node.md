# J17: a refresh missed a removed replica on a node that its coordinator did not know

**Found by** the design of the [earlier fix](../cluster-simulation.md), which named this gap.

**Cause.** After a change of membership, the coordinator asked every node of its own cluster state, which can be older than a node that joined, served and lost its replica.

**Fix.** The coordinator also reads the latest cluster state, and asks the further nodes in it. If it gets no state, it waits until every lease has ended.
The leader could name the removed members instead, but not those from before its own start, so that was not built.

**Test.** `StaleCoordinatorRefreshTest` was an expected failure, and passes.

**Cost.** Within `index.search.max_staleness` of a membership change or of the opening of the leader's replica, a refresh costs one metadata read.
Without a metadata leader, it then takes that long.
