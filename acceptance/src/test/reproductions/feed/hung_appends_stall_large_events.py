"""feed-18 (K2): a sink that answers only queries delays the events over 64 KiB of other consumers.

Unlike a frozen queue, it always exhausts the node's request budget. --control keeps it unavailable.
"""

from silent_sink_stalls_other_consumers import main

from cluster import run_reproduction

run_reproduction(lambda: main(order_length=3_000_000, has_hung_appends=True))
