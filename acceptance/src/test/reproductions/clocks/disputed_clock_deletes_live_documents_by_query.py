"""W21, W27: one of three clocks is two days ahead. A `_delete_by_query` for `expires < now` through
that node deletes the documents that expire tomorrow.

docs/by-query.md says that `now` "is the time on which a majority of the nodes agrees".
  Case "partition": the clock steps while the node is cut off. The request waits until the links
  open, when all three nodes run.
  Case "restart": the node restarts beside two healthy nodes, and gets requests at once.
  Case "outage": the node restarts while another one is down. The two clocks disagree, so the
  request may be refused; it must succeed once the third node is back.
FAKETIME_LIBRARY is the path of libfaketime.so.1. --control has the same faults, and no wrong clock.
"""

import threading
import time

from by_query_support import count_documents
from history_support import FaultCluster, try_request
from writes_support import index_documents

from cluster import CONTROL, Network, run_reproduction, send_checked, wait_until

MAPPINGS = {"properties": {"expires": {"type": "date"}}}
QUERY = {"query": {"range": {"expires": {"lt": "now"}}}}
DOCUMENT_COUNT = 60
STEP_SECONDS = 0 if CONTROL else 2 * 86400


def delete_expired(url, index, accepts_dispute=False):
    deadline = time.monotonic() + 60
    while True:
        status, response = try_request(url, "POST", f"/{index}/_delete_by_query", QUERY, timeout=40)
        if status == 200 or (accepts_dispute and "agrees on the time" in str(response)):
            return
        if time.monotonic() > deadline:
            raise TimeoutError(f"no _delete_by_query in {index} succeeded within 60 s")
        time.sleep(0.01)


def run_case(cluster, network, case):
    _, other_node, fast_node = cluster.nodes
    if case == "partition":
        network.isolate_nodes([2], network.RESETTING)
        cluster.set_clock_offset(fast_node, STEP_SECONDS)
        threading.Timer(6, network.open_links).start()
        time.sleep(4)
    else:
        cluster.kill(fast_node)
        if case == "outage":
            cluster.kill(other_node)
        cluster.set_clock_offset(fast_node, STEP_SECONDS)
        cluster.restart(fast_node)
        if case == "outage":
            delete_expired(fast_node["url"], case, accepts_dispute=not CONTROL)
            cluster.restart(other_node)
    delete_expired(fast_node["url"], case)
    cluster.set_clock_offset(fast_node, 0)
    return DOCUMENT_COUNT - count_documents(cluster.urls[0], case)


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        network, url, violations = Network(cluster), cluster.urls[0], []
        for case in ("partition", "restart", "outage"):
            wait_until(cluster.is_green, 60, "green health")
            send_checked(url, "PUT", f"/{case}", {"mappings": MAPPINGS})
            source = {"expires": int(time.time() + 86400) * 1000}
            index_documents(url, case, {f"L{n}": source for n in range(DOCUMENT_COUNT)})
            time.sleep(3)
            if deleted_count := run_case(cluster, network, case):
                violations.append(
                    f"{case}: {deleted_count} of {DOCUMENT_COUNT} unexpired documents are deleted"
                )
        return "; ".join(violations) or None


run_reproduction(main)
