# replicas-4: a rebooted search node deposes the leaders of its shards

Found by a model's test of c592f110, with `replication/rebooted_search_node_deposes_leaders.py`.

- **Symptom.** A search node reboots while another member is down. Each of its shards holds an election, and a write took up to 1,557 ms.
- **Cause.** `Recovering` adopted the next term if any member was silent, because that member may be a candidate with a forgotten vote.
- **Fix.** A search replica never votes or campaigns, and never becomes a voter. The next term is therefore adopted only if neither the suspect nor
  the silent member is one. A rebooted voter had the same needless election while a search node was down.
- **Test.** `SuspectReplicaTest.recoveryOfASearchReplicaWithoutOneVoterKeepsTheLeader` and `recoveryOfAVoterWithoutASearchReplicaKeepsTheLeader` fail without the fix.
- **Cost.** None. The recovery quorum and the term jump of a sole voter are unchanged.
