# replicas-5: a search node's free space hides the data nodes' lack of space

Found by a model's test of c592f110, with `disks/search_node_hides_lack_of_disk_space.py`.

- **Symptom.** After `outage-timeout`, voters are rebuilt onto nearly full disks, and health names no missing space.
- **Cause.** `OutageTracker` summed the capacity and the documents of all nodes, also of those that cannot hold a voter.
- **Fix.** Only nodes with the role `data` count, for disk space and for search memory.
  The test then showed a second bug: health listed a node's problems only if it held a copy of a shard, so a dedicated manager never said why a rebuild waits. The metadata leader's are now listed whenever health is not green.
- **Test.** `MixedPlacementTest.spaceOfASearchNodeStartsNoRebuildOfVoters` fails without the fix.
- **Cost.** None.
