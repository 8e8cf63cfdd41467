"""core-262 (H8, H17): a sole node with a right clock runs throughout, and two new nodes join it
with clocks that are two days ahead. It accepts their time as its first majority, and expiry deletes
documents that expire tomorrow, with green health.

--control first adds a node with a right clock, and then three with fast clocks.
"""

import time

from clock_support import (
    DAY_SECONDS,
    DOCUMENT_COUNT,
    EXPIRY_SETTINGS,
    add_node,
    count_missing_documents,
    create_listings,
    form_cluster,
    list_expiry_delays,
    start_nodes,
)
from operations_support import Deployment, get_health

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        first_node = form_cluster(deployment, [0])[0]
        seeds = first_node.seeds
        create_listings(first_node.url, {**EXPIRY_SETTINGS, "number_of_shards": 6})
        if CONTROL:
            start_nodes([add_node(deployment, 4, seeds)])
            time.sleep(5)
        numbers = range(1, 4 if CONTROL else 3)
        start_nodes([add_node(deployment, number, seeds, 2 * DAY_SECONDS) for number in numbers])
        time.sleep(30)
        print(get_health(first_node)["status"], list_expiry_delays(first_node))
        if missing_count := count_missing_documents(first_node.url):
            return f"{missing_count} of {DOCUMENT_COUNT} unexpired documents are deleted"
    return None


run_reproduction(main)
