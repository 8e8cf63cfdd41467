"""core-291 (W27): the clock of a sole node jumps two days ahead, and a second node joins with a
right clock. It takes the first node's clock for a majority's before it is a member, and keeps that
time. A `_delete_by_query` of the documents before `now` through it deletes documents of tomorrow.

--control adds the second node before the jump.
"""

import time

from clock_support import (
    DAY_SECONDS,
    DOCUMENT_COUNT,
    add_node,
    count_missing_documents,
    create_listings,
    form_cluster,
    set_clock_offset,
    start_nodes,
)
from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        first_node = form_cluster(deployment, [0])[0]
        create_listings(first_node.url, {})
        call_checked(first_node.url, "POST", "/listings/_refresh")
        second_node = add_node(deployment, 1, first_node.seeds)
        if CONTROL:
            start_nodes([second_node])
            time.sleep(8)
        set_clock_offset(first_node, 2 * DAY_SECONDS)
        time.sleep(3)
        if not CONTROL:
            start_nodes([second_node])
        time.sleep(8)
        print([line for line in second_node.read_log().splitlines() if "differs" in line])
        body = {"query": {"range": {"expires": {"lt": "now"}}}}
        print(call_api(second_node.url, "POST", "/listings/_delete_by_query", body))
        if missing_count := count_missing_documents(first_node.url):
            return f"{missing_count} of {DOCUMENT_COUNT} documents of tomorrow are deleted"
    return None


run_reproduction(main)
