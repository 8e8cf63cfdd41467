# cluster-8: a second process supersedes a node whose link is tunneled

Found by a model tester of the fix of [history-9](history-9-one-cut-link.md). A process started under the name of a live node, which then exited.

**Cause.** The holder answered the probe through the tunnel, but that answer had the intermediary's address, so it did not count as the holder's.

**Fix.** Such an answer has the address that the process publishes.

**Tests.** `IdentityAdmissionTest.holderThatAnswersOnlyThroughATunnelKeepsItsName` and `identity/duplicate_name_supersedes_tunneled_node.py`.

**Cost.** None.
