# J8: one of two voters is restored, and the shard continues without saved writes

Found by review, as [two-voters](../two-voters.md) records. The restoration assumed that the other voter holds every committed entry. In three cases it did not.

| Case | Cause | Fix | Test |
|---|---|---|---|
| The peer is rolled back after it has confirmed | The restored member existed before its copy, and then copied from any peer. The copy also ended at the peer's commit index, which can be below acknowledged entries. | The member is created from the copy, like a learner, and only if the peer confirms again once that is staged. A copy between two voters holds the source's whole durable log. | `LostVoterTest.rollbackOfThePeerDuringTheRestorationLosesNoWriteSilently` |
| The leader removes its peer, takes writes alone, and is wiped | The change committed without the peer, which still took itself for one of two voters. | The change is a joint step, which the removed voter must log. It then refuses the restoration, and the shard stays red. | `MembershipChangeLossTest.unseenChangeToOneVoterLosesNoWriteSilently` |
| A sole voter sends a promotion, loses it in a power loss, takes writes alone, and is wiped | A leader sends entries before its own fsync. | That promotion is sent only once it is durable. | `TwoVoterTest.promotionOfASecondVoterIsSentOnlyOnceItIsDurable` |

## What failed

The first version of the joint step withheld only the membership entry until it was durable. 7 of the 10,000 seeds of `RaftSimulationTest` then stalled: the leader lost later entries
in a crash, and the removed voter, which never campaigns, refused its vote to the shorter log. It now gets only durable entries.

| Rejected on paper | Why |
|---|---|
| A suspect peer refuses to export | The target may also be a voter with an old disk that has missed a split, which would then stall. |
| The new sole voter pauses until the route shows the change | Every move of a sole replica would pause writes, and the metadata group cannot confirm its own route. |

## Cost and limit

A change from two voters to one takes one more entry, and the removed voter must be able to log it. A leader of 0.2.0 could not complete that step, so it is used only from feature level 2.
If the remaining voter's disk is rolled back before the removed one is deleted, the shard has no leader; it used to continue without the later writes.
