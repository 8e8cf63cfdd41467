"""core-212 (H8): three of seven nodes restart with clocks two days ahead, and reach only each other
for their first seconds. When the links return, expiry deletes documents that expire tomorrow.

Two other nodes (STOPPED_COUNT) are down by then. --control leaves the links open.
"""

import os
import time

from history_support import FaultCluster, try_request
from writes_support import index_documents

from cluster import CONTROL, Network, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 16}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 100
STOPPED_COUNT = int(os.environ.get("STOPPED_COUNT", 2))


def count_missing_documents(url):
    body = {"ids": [f"L{number}" for number in range(DOCUMENT_COUNT)]}
    documents = try_request(url, "POST", "/listings/_mget", body, timeout=40)[1].get("docs", [])
    return sum(document.get("found") is False for document in documents)


def main():
    with FaultCluster(7, uses_faketime=True, cores=4) as cluster:
        network, url, fast_nodes = Network(cluster), cluster.urls[0], cluster.nodes[4:]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.wait_for_green()
        for node in fast_nodes:
            node["process"].kill()
        if not CONTROL:
            network.isolate_nodes([4, 5, 6], Network.RESETTING)
        for node in fast_nodes:
            cluster.kill(node)
            cluster.set_clock_offset(node, 2 * 86400)
            cluster.restart(node)
        for node in fast_nodes:
            wait_until(
                lambda node=node: try_request(node["url"], "GET", "/")[0] == 200, 90, "open port"
            )
        time.sleep(10)
        stopped_nodes = cluster.nodes[4 - STOPPED_COUNT : 4]
        for node in stopped_nodes:
            cluster.kill(node)
        network.open_links()
        time.sleep(15)
        print("health:", try_request(url, "GET", "/_cluster/health")[1].get("problems"))
        for node in stopped_nodes:
            cluster.restart(node)
        if missing_count := count_missing_documents(url):
            return (
                f"{missing_count} of {DOCUMENT_COUNT} unexpired documents are deleted, although "
                "four of seven clocks are right"
            )
    return None


run_reproduction(main)
