"""core-292: the clock of the only data node jumps two days ahead, and nobody confirms the jump. A
`_delete_by_query` of the documents before `now` through a search node, whose clock is right,
deletes documents of tomorrow.

--control omits the jump.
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
        data_node = form_cluster(deployment, [0])[0]
        search_node = add_node(deployment, 1, data_node.seeds, options=["--roles", "search"])
        start_nodes([search_node])
        create_listings(data_node.url, {})
        call_checked(data_node.url, "POST", "/listings/_refresh")
        time.sleep(5)
        if not CONTROL:
            set_clock_offset(data_node, 2 * DAY_SECONDS)
        time.sleep(4)
        body = {"query": {"range": {"expires": {"lt": "now"}}}}
        print(call_api(search_node.url, "POST", "/listings/_delete_by_query", body))
        if missing_count := count_missing_documents(data_node.url):
            return f"{missing_count} of {DOCUMENT_COUNT} documents of tomorrow are deleted"
    return None


run_reproduction(main)
