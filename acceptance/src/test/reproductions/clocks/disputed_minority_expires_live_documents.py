"""core-240 (H8): all five nodes stop, and two of them get clocks that are two days ahead. These two
start with one right node, and the other two follow later. Expiry deletes documents that expire
tomorrow, although the right node disputes the time and no majority has agreed on it.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control starts the three right nodes first.
RELEASE names the variable of another executable.
"""

import os
import time

from history_support import FaultCluster, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, wait_until

EXECUTABLE = os.environ[os.environ["RELEASE"]] if "RELEASE" in os.environ else "bin/cedarline"
SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 10}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 100


def count_missing_documents(url):
    body = {"ids": [f"L{number}" for number in range(DOCUMENT_COUNT)]}
    documents = send_checked(url, "POST", "/listings/_mget", body)["docs"]
    return sum(document.get("found") is False for document in documents)


def start_nodes(cluster, nodes):
    for node in nodes:
        cluster.restart(node)
    for node in nodes:
        wait_until(lambda node=node: try_request(node["url"], "GET", "/")[0] == 200, 90, "port")


def main():
    with FaultCluster(5, uses_faketime=True, cores=4, executable=EXECUTABLE) as cluster:
        url, nodes = cluster.urls[2], cluster.nodes
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.wait_for_green()
        for node in nodes:
            cluster.kill(node)
        for node in nodes[:2]:
            cluster.set_clock_offset(node, 2 * 86400)
        first_nodes, last_nodes = (nodes[2:], nodes[:2]) if CONTROL else (nodes[:3], nodes[3:])
        start_nodes(cluster, first_nodes)
        time.sleep(15)
        print("health:", try_request(url, "GET", "/_cluster/health")[1].get("problems"))
        start_nodes(cluster, last_nodes)
        time.sleep(10)
        if missing_count := count_missing_documents(url):
            return (
                f"{missing_count} of {DOCUMENT_COUNT} unexpired documents are deleted, although "
                "three of five clocks are right"
            )
    return None


run_reproduction(main)
