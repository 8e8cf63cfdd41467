"""J29 (L7): a shard has written past a voter with a full disk, and serves no reads once its leader
stops. A successor must commit an entry before it serves reads.

--control leaves that voter its space. Needs unshare.
"""

from core_support import enter_mount_namespace
from filled_voter_stops_reads_during_restart import main

from cluster import run_reproduction

READS = [("GET", f"/archive/_doc/A0-{number}?timeout=3s", None) for number in range(16)]

if __name__ == "__main__":
    enter_mount_namespace()
    run_reproduction(lambda: main(READS, stops_leader=True))
