"""H8, B1: a wrong time server sets three clocks two days ahead, one after another. A node that
restarted with the right time during an outage takes the wrong time for confirmed, and deletes
documents that expire tomorrow, although both of its peers report the jump.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control omits the restart of that node.
"""

import time

from history_support import FaultCluster, start_with_faketime, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 6}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 60
STEP_SECONDS = 2 * 86400


def count_missing_documents(url):
    paths = [f"/listings/_doc/L{number}" for number in range(DOCUMENT_COUNT)]
    return sum(try_request(url, "GET", path)[0] == 404 for path in paths)


def leads_shard(url, node):
    rows = send_checked(url, "GET", "/_cat/shards?format=json")
    return any(row["node"] == node["name"] and row["prirep"] == "p" for row in rows)


def start_node(cluster, node):
    cluster.restart(node)
    wait_until(lambda: try_request(node["url"], "GET", "/_ready")[0] == 200, 90, "readiness")
    time.sleep(7)


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        start_with_faketime(cluster)
        restarted_node, running_node, stopped_node = cluster.nodes
        url = running_node["url"]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.wait_for_green()
        cluster.set_clock_offset(running_node, STEP_SECONDS)
        time.sleep(4)
        cluster.kill(stopped_node)
        if not CONTROL:
            cluster.kill(restarted_node)
            start_node(cluster, restarted_node)
        cluster.set_clock_offset(stopped_node, STEP_SECONDS)
        start_node(cluster, stopped_node)
        wait_until(lambda: leads_shard(url, restarted_node), 90, "leadership of the first node")
        if count_missing_documents(url):
            raise RuntimeError("documents were deleted before the third step")
        cluster.set_clock_offset(restarted_node, STEP_SECONDS)
        try:
            wait_until(lambda: count_missing_documents(url), 12, "expiry")
        except TimeoutError:
            return None
        time.sleep(2)
        problems = send_checked(url, "GET", "/_cluster/health").get("problems", [])
        return (
            f"{count_missing_documents(url)} of {DOCUMENT_COUNT} unexpired documents are deleted; "
            f"health says {[problem.split(',')[0] for problem in problems]}"
        )


run_reproduction(main)
