"""feed-18 (K2): hung appends of large events delay a large event for another topic at their
address.

--control keeps the hung topics unavailable.
"""

from silent_sink_stalls_other_consumers import main

from cluster import run_reproduction

run_reproduction(
    lambda: main(
        order_length=3_000_000,
        has_hung_appends=True,
        shares_address=True,
        has_large_backlog_events=True,
    )
)
