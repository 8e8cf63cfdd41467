# quorum-2: with dedicated managers, a delay of all nodes makes every data node unready

Found by a model's test of c592f110, with `health/equally_slow_data_nodes_are_all_unready.py`.

- **Symptom.** Three managers and three data nodes all pause for 50 ms of every 100. Each data node is marked as slow, and answers `/_ready` with 503.
- **Cause.** `SlowNodeDetector` replaced a dedicated manager's scheduling delay with 0, and counted that in the median. Nodes that write little lowered the median of the disk delay too.
- **Fix.** Data nodes, search nodes and dedicated managers each have their own median. A search node or manager that is alone of its kind is compared with all nodes, as before.
- **Test.** `MixedPlacementTest.delayOfAllNodesMarksNoneBesideDedicatedManagers` and `equallySlowDisksMarkNoNodeBesideIdleSearchNodes` fail without the fix.
- **Cost.** A cluster's only data node is never marked. No other node could take its leaderships.

**Not covered**, by the code: a data node without writes reports a disk delay of 0, like one with a fast disk. If at least half of the data nodes are idle and all disks take over 80 ms, the others are marked.
A median of the positive delays alone would miss one slow disk among fast ones.

`equallySlowDisksMarkNoNodeBesideIdleDataNodes` shows that case, and is expected to fail. A fix must tell an idle disk from a fast one in the reports. Keeping the last
measured delay was rejected on paper: a marked node without writes would stay marked.
