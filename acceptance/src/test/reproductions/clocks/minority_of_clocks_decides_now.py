"""W21, W27: three of seven clocks step two days ahead. A `_delete_by_query` for `expires < now`
through a node with the right time deletes the documents that expire tomorrow.

docs/by-query.md says that `now` "is the time on which a majority of the nodes agrees".
FAKETIME_LIBRARY is the path of libfaketime.so.1. --control steps the last three nodes, and sends
the request to the first.
"""

import time

from by_query_support import count_documents
from history_support import FaultCluster, start_with_faketime, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked

MAPPINGS = {"properties": {"expires": {"type": "date"}}}
QUERY = {"query": {"range": {"expires": {"lt": "now"}}}}
DOCUMENT_COUNT = 60

# A node whose clock has not stepped compares it once a minute.
COMPARISON_SECONDS = 65


def main():
    with FaultCluster(7, uses_faketime=True, cores=4) as cluster:
        start_with_faketime(cluster)
        nodes = cluster.nodes[::-1] if CONTROL else cluster.nodes
        url = nodes[-1]["url"]
        send_checked(url, "PUT", "/listings", {"mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        for node in nodes[:3]:
            cluster.set_clock_offset(node, 2 * 86400)
        time.sleep(COMPARISON_SECONDS)
        status, _ = try_request(url, "POST", "/listings/_delete_by_query", QUERY, timeout=40)
        if status not in (200, 503):
            raise RuntimeError(f"POST _delete_by_query: {status}")
        if deleted_count := DOCUMENT_COUNT - count_documents(url, "listings"):
            return (
                f"4 of 7 clocks are right, but {deleted_count} of {DOCUMENT_COUNT} unexpired "
                "documents are deleted"
            )
        return None


run_reproduction(main)
