# core-121, core-122: which jumps a starting node adopts

A model tester found both on real processes, with libfaketime.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| core-121 | A slow clock was corrected while a third node was down. After that node's return, expiry stayed a day late on two nodes. | A starting node adopted the jump of any peer, and so took away the majority from which that peer would have accepted the time. | It ignores the jump of a single peer if it has none itself, and half of its peers have that time without one. |
| core-122 | A node that had restarted without a majority deleted 24 of 60 live documents after a wrong time reached all clocks. | The fix of core-94 lets a node accept its first majority's time, however late. By then it had stopped asking its peers for jumps. | After such an advance it expires nothing until it has asked them again. |

The tests are in `CommonClockStepTest`, and the scripts in `clocks/`. No stored or sent form changes.

The cost of core-121: where nodes have trusted their clocks after a stop of the whole cluster, one stored jump that returns late no longer delays the expiry of a further starting node.
A node still adopts the single jump if too few other peers answer in the same exchange; health then names the confirmation.

## Below feature level 4

The exchange first waited for level 4, so an upgraded cluster kept core-91 and core-122 until its operator gave up the rollback. It stores nothing that 0.4.0 reads, so it now runs
once the cluster state shows that every node supports that level. A node that has just been rolled back answers with an error, which counts as no answer.
`UpgradedClockStepTest` repeats all cases at level 3, and 7 of 13 fail without the change. While a node of 0.4.0 remains, that node expires by the wrong time in any case.
