"""W27, H8: one node starts with a slow clock while another is down, and its time server corrects
it. The node that returns adopts that correction as a jump, so expiry stays a day late.

Two of the three clocks are right throughout. FAKETIME_LIBRARY is the path of libfaketime.so.1.
--control corrects the clock after the third node has returned.
"""

import time

from history_support import FaultCluster, start_with_faketime, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 6}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 60


def count_documents(url):
    paths = [f"/listings/_doc/L{number}" for number in range(DOCUMENT_COUNT)]
    return sum(try_request(url, "GET", path)[0] != 404 for path in paths)


def list_delays(url):
    problems = send_checked(url, "GET", "/_cluster/health").get("problems", [])
    return [problem.split(",")[0] for problem in problems if "delays expiry" in problem]


def start_node(cluster, node):
    cluster.restart(node)
    wait_until(lambda: try_request(node["url"], "GET", "/_ready")[0] == 200, 90, "readiness")
    time.sleep(7)


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        start_with_faketime(cluster)
        running_node, slow_node, late_node = cluster.nodes
        url = running_node["url"]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        cluster.wait_for_green()
        cluster.kill(slow_node)
        cluster.kill(late_node)
        cluster.set_clock_offset(slow_node, -86400)
        start_node(cluster, slow_node)
        if not CONTROL:
            cluster.set_clock_offset(slow_node, 0)
            time.sleep(4)
        start_node(cluster, late_node)
        cluster.set_clock_offset(slow_node, 0)
        source = {"expires": int(time.time() - 3600) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        try:
            wait_until(lambda: not count_documents(url), 20, "expiry")
        except TimeoutError:
            return (
                f"all clocks are right, but {count_documents(url)} of {DOCUMENT_COUNT} documents "
                f"that expired an hour ago remain; health says {list_delays(url)}"
            )
        return None


run_reproduction(main)
