"""core-290 (H8): a first node without indices is an hour behind, and two nodes with right clocks
join it. The first to join takes the slow clock for a majority's before it is a member, and its own
right time for a jump afterwards. Expiry is an hour late until `confirm_clock`.

--control gives the first node a right clock.
"""

import time

from clock_support import (
    EXPIRY_SETTINGS,
    add_node,
    count_missing_documents,
    create_listings,
    form_cluster,
    list_expiry_delays,
    start_nodes,
)
from operations_support import Deployment

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        first_node = form_cluster(deployment, [0 if CONTROL else -3600])[0]
        for number in (1, 2):
            start_nodes([add_node(deployment, number, first_node.seeds)])
            time.sleep(4)
        url = first_node.url
        create_listings(url, {**EXPIRY_SETTINGS, "number_of_shards": 6}, -60)
        time.sleep(15)
        missing_count, delays = count_missing_documents(url), list_expiry_delays(first_node)
        if delays or not missing_count:
            return f"{missing_count} due documents have expired, and health says {delays}"
    return None


run_reproduction(main)
