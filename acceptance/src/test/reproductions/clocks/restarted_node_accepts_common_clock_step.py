"""H8, B1: a wrong time server sets one node's clock two days ahead while it restarts, and then
steps the clocks of the two running nodes. Expiry deletes documents that expire tomorrow.

The two running nodes see the step, and report it in health. The restarted node, which they had
overruled, accepts the new time. FAKETIME_LIBRARY is the path of libfaketime.so.1. --control steps
the first clock after the restart instead of during it.
"""

import time

from history_support import FaultCluster, try_request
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


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        for node in cluster.nodes:
            cluster.kill(node)
        first_node, *running_nodes = cluster.nodes
        for node in cluster.nodes:
            cluster.restart(node)
        cluster.wait_for_green()
        url = cluster.urls[1]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.kill(first_node)
        if not CONTROL:
            cluster.set_clock_offset(first_node, STEP_SECONDS)
        cluster.restart(first_node)
        wait_until(lambda: leads_shard(url, first_node), 90, "leadership of the restarted node")
        cluster.set_clock_offset(first_node, STEP_SECONDS)
        time.sleep(3)
        if count_missing_documents(url):
            raise RuntimeError("one wrong clock deleted documents")
        for node in running_nodes:
            cluster.set_clock_offset(node, STEP_SECONDS)
        try:
            wait_until(lambda: count_missing_documents(url), 12, "expiry")
        except TimeoutError:
            return None
        time.sleep(2)
        health = send_checked(url, "GET", "/_cluster/health")
        return (
            f"{count_missing_documents(url)} of {DOCUMENT_COUNT} unexpired documents are deleted; "
            f"health is {health['status']}: {health.get('problems')}"
        )


run_reproduction(main)
