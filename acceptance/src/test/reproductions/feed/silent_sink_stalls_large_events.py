"""feed-18 (K2): consumers of a silent sink delay the events over 64 KiB of other consumers.

--control keeps the sink running.
"""

from silent_sink_stalls_other_consumers import main

from cluster import run_reproduction

run_reproduction(lambda: main(order_length=3_000_000))
