"""core-261: a cluster has two data nodes and a search node. The search node and one data node get
clocks that are two days ahead. A `_delete_by_query` of the documents before `now` through the
search node deletes documents of tomorrow, although no majority of the voting clocks has that time.

--control sends the request to the data node with the fast clock.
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
)
from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = form_cluster(deployment, [0, 0])
        search_node = add_node(deployment, 2, nodes[0].seeds, options=["--roles", "search"])
        search_node.start().wait_for_port()
        create_listings(nodes[0].url, {})
        call_checked(nodes[0].url, "POST", "/listings/_refresh")
        time.sleep(5)
        for node in (nodes[1], search_node):
            set_clock_offset(node, 2 * DAY_SECONDS)
        time.sleep(5)
        target = nodes[1] if CONTROL else search_node
        body = {"query": {"range": {"expires": {"lt": "now"}}}}
        print(call_api(target.url, "POST", "/listings/_delete_by_query", body))
        if missing_count := count_missing_documents(nodes[0].url):
            return f"{missing_count} of {DOCUMENT_COUNT} documents of tomorrow are deleted"
    return None


run_reproduction(main)
