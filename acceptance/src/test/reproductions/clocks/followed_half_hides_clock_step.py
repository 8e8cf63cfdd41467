"""core-260 (H8): all four nodes stop, and two of them get clocks that are two days ahead. A third,
with a right clock, starts with them and follows their time. Its clock then steps ahead too, while
it runs. It records no jump, and expiry deletes documents that expire tomorrow.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control starts the two right nodes first.
--fourth starts the fourth node, with a right clock, before the step. RELEASE names the variable of
another executable.
"""

import os
import sys
import time

from history_support import FaultCluster, list_expiry_delays, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, wait_until

EXECUTABLE = os.environ[os.environ["RELEASE"]] if "RELEASE" in os.environ else "bin/cedarline"
SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 8}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 100
STEP_SECONDS = 2 * 86400


def count_missing_documents(url):
    body = {"ids": [f"L{number}" for number in range(DOCUMENT_COUNT)]}
    documents = send_checked(url, "POST", "/listings/_mget", body)["docs"]
    return sum(document.get("found") is False for document in documents)


def start_nodes(cluster, nodes):
    for node in nodes:
        cluster.restart(node)
    for node in nodes:
        wait_until(lambda node=node: try_request(node["url"], "GET", "/")[0] == 200, 90, "port")
    time.sleep(8)


def main():
    with FaultCluster(4, uses_faketime=True, cores=4, executable=EXECUTABLE) as cluster:
        url, nodes = cluster.urls[2], cluster.nodes
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.wait_for_green()
        for node in nodes:
            cluster.kill(node)
        for node in nodes[:2]:
            cluster.set_clock_offset(node, STEP_SECONDS)
        if CONTROL:
            start_nodes(cluster, nodes[2:])
            start_nodes(cluster, nodes[:2])
        else:
            start_nodes(cluster, nodes[:3])
            if "--fourth" in sys.argv:
                start_nodes(cluster, nodes[3:])
        print("missing before the step:", count_missing_documents(url), list_expiry_delays(url))
        cluster.set_clock_offset(nodes[2], STEP_SECONDS)
        time.sleep(12)
        health = send_checked(url, "GET", "/_cluster/health")
        print("health:", health["status"], list_expiry_delays(url))
        if missing_count := count_missing_documents(url):
            return (
                f"{missing_count} of {DOCUMENT_COUNT} unexpired documents are deleted after an "
                "unconfirmed step of a running node's clock"
            )
    return None


run_reproduction(main)
