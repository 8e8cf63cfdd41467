"""H8: a first node with a right clock runs throughout. A node that is two days ahead joins, an
index is created, and another fast node joins. Expiry must keep the documents of tomorrow.

--control gives the last node a right clock.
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
    start_nodes,
)
from operations_support import Deployment

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        first_node = form_cluster(deployment, [0])[0]
        start_nodes([add_node(deployment, 1, first_node.seeds, 2 * DAY_SECONDS)])
        time.sleep(5)
        create_listings(first_node.url, {**EXPIRY_SETTINGS, "number_of_shards": 6})
        time.sleep(3)
        offset_seconds = 0 if CONTROL else 2 * DAY_SECONDS
        start_nodes([add_node(deployment, 2, first_node.seeds, offset_seconds)])
        time.sleep(28)
        if missing_count := count_missing_documents(first_node.url):
            return f"{missing_count} of {DOCUMENT_COUNT} unexpired documents are deleted"
    return None


run_reproduction(main)
