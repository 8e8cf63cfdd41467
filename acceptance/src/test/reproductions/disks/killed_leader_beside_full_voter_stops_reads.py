"""J29 (L7): a shard has written past a voter with a full disk, and serves no reads once its leader
is killed. A successor must commit an entry before it serves reads.

--control leaves that voter its space. Needs unshare.
"""

from core_support import enter_mount_namespace
from filled_voter_stops_reads_during_restart import main
from lagging_full_voter_stops_reads import READS

from cluster import run_reproduction

enter_mount_namespace()
run_reproduction(lambda: main(READS, stops_leader=True, kills_node=True))
