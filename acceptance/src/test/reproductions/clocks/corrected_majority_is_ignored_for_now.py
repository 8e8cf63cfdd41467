"""W21, W27: two of three clocks are two days ahead, and the operator corrects one of them. The two
right clocks are now a majority, but a `_delete_by_query` for `expires < now` through the third node
deletes the documents that expire tomorrow, half a minute after the correction.

docs/by-query.md says that `now` "is the time on which a majority of the nodes agrees".
FAKETIME_LIBRARY is the path of libfaketime.so.1. --control steps only the coordinator's clock.
"""

import time

from by_query_support import count_documents
from history_support import FaultCluster, start_with_faketime, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked

MAPPINGS = {"properties": {"expires": {"type": "date"}}}
QUERY = {"query": {"range": {"expires": {"lt": "now"}}}}
DOCUMENT_COUNT = 60
STEP_SECONDS = 2 * 86400
DELAY_SECONDS = 30


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        start_with_faketime(cluster)
        coordinator, corrected_node, correct_node = cluster.nodes
        url = correct_node["url"]
        send_checked(url, "PUT", "/listings", {"mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.set_clock_offset(coordinator, STEP_SECONDS)
        if not CONTROL:
            cluster.set_clock_offset(corrected_node, STEP_SECONDS)
        time.sleep(5)
        cluster.set_clock_offset(corrected_node, 0)
        time.sleep(DELAY_SECONDS)
        path = "/listings/_delete_by_query"
        status, _ = try_request(coordinator["url"], "POST", path, QUERY, timeout=40)
        if status not in (200, 503):
            raise RuntimeError(f"POST {path}: {status}")
        if deleted_count := DOCUMENT_COUNT - count_documents(url, "listings"):
            return (
                f"{deleted_count} of {DOCUMENT_COUNT} unexpired documents are deleted, although "
                f"two of three clocks have been right for {DELAY_SECONDS} s"
            )


run_reproduction(main)
