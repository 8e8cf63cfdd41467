"""H8, B1: all clocks step eight minutes ahead, and health asks for a confirmation. After a restart
without one, expiry deletes the documents that expire in five minutes.

docs/housekeeping.md#clock-jumps says that expiry runs late by a jump of over 10 s "also after
restarts". FAKETIME_LIBRARY is the path of libfaketime.so.1. --control steps by twelve minutes.
"""

import time

from history_support import FaultCluster, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 1}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 10
STEP_SECONDS = 720 if CONTROL else 480


def count_missing_documents(url):
    paths = [f"/listings/_doc/L{number}" for number in range(DOCUMENT_COUNT)]
    return sum(try_request(url, "GET", path)[0] == 404 for path in paths)


def restart_all_nodes(cluster):
    for node in cluster.nodes:
        cluster.kill(node)
    for node in cluster.nodes:
        cluster.restart(node)


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        restart_all_nodes(cluster)
        cluster.wait_for_green()
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 300) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        for node in cluster.nodes:
            cluster.set_clock_offset(node, STEP_SECONDS)
        time.sleep(4)
        status = send_checked(url, "GET", "/_cluster/health")["status"]
        if status != "yellow" or count_missing_documents(url):
            raise RuntimeError(f"the step was not detected; health is {status}")
        restart_all_nodes(cluster)
        wait_until(lambda: try_request(url, "GET", "/listings/_doc/L0")[0] in (200, 404), 90, "get")
        try:
            wait_until(lambda: count_missing_documents(url), 12, "expiry")
        except TimeoutError:
            return None
        time.sleep(1)
        status = send_checked(url, "GET", "/_cluster/health")["status"]
        return (
            f"{count_missing_documents(url)} of {DOCUMENT_COUNT} unexpired documents are deleted "
            f"after the restart; health is {status}"
        )


run_reproduction(main)
