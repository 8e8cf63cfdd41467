"""cluster-17 (S1): an _mget also fails the larger documents of healthy shards if its timeout ends
before one unavailable shard is known to have no majority.

The node of that shard is paused just before an _mget with a timeout of 1 s. --control omits its
ids.
"""

from unavailable_shard_fails_other_gets import main

from cluster import run_reproduction

run_reproduction(lambda: main(pauses_node=True))
