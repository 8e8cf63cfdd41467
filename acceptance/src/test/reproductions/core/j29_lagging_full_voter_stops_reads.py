"""J29 (L7): a shard has written past a voter with a full disk, and serves no reads once a second
voter stops.

--control leaves that voter its space. Needs unshare.
"""

from core_support import enter_mount_namespace
from filled_voter_stops_reads_during_restart import main

from cluster import run_reproduction

enter_mount_namespace()
run_reproduction(lambda: main([("GET", "/archive/_doc/A0-0?timeout=3s", None)]))
