# Last findings: the fixes of disks

A model tested these fixes on real processes. The [README](../../README.md#known-issues) says which bugs are still open.

## cluster-7 (unrepeated): J29's fix fills the low voter to 0 bytes; stopping a second node then ends gets, searches, feeds and metadata of all indices (L7)
Cause: Replica.receiveMessage drops every entry (also a new leader's first) once the shared ring is exhausted. Script core/filled_voter_stops_reads_during_restart.py
Also without a second fault: sole replicas on the filled node are unreadable (core/filled_node_stops_reads_of_sole_replica.py).
## cluster-8 (unrepeated): a duplicate process ends the live node whose link is tunneled (R9)
Cause: probePeer gives the tunnel's Answer the intermediary's address, so replaceHolders does not count it as the holder's. history/duplicate_name_supersedes_tunneled_node.py
## cluster-9 (unrepeated): a wiped node joins a foreign cluster at one of three seeds. operations/empty_node_joins_foreign_seed.py
