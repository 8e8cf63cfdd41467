"""H8, B1: a wrong time server steps the clock of one running node two days ahead, and that of a
second node while it restarts. Expiry deletes documents that expire tomorrow.

The first node has seen its step, and the third has the right time throughout. FAKETIME_LIBRARY is
the path of libfaketime.so.1. --control steps the second clock after the restart instead of during
it.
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


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        start_with_faketime(cluster)
        stepped_node, restarted_node, correct_node = cluster.nodes
        url = correct_node["url"]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.set_clock_offset(stepped_node, STEP_SECONDS)
        time.sleep(4)
        if count_missing_documents(url):
            raise RuntimeError("one wrong clock deleted documents")
        cluster.kill(restarted_node)
        time.sleep(2)
        if not CONTROL:
            cluster.set_clock_offset(restarted_node, STEP_SECONDS)
        cluster.restart(restarted_node)
        wait_until(lambda: leads_shard(url, restarted_node), 90, "leadership of the restarted node")
        cluster.set_clock_offset(restarted_node, STEP_SECONDS)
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
