"""J29 (L7, X11): one voter's full disk stops the writes of a shard whose consumer has a backlog.

--control leaves that voter 1 GiB. Needs unshare.
"""

from core_support import enter_mount_namespace
from one_full_voter_blocks_writes import main

from cluster import run_reproduction

enter_mount_namespace()
run_reproduction(lambda: main(backlog_mib=16))
