"""H8, B1: five of seven nodes restart together, three of them with clocks two days ahead. Four of
seven clocks are right, and two nodes run and are reachable throughout. Expiry deletes documents
that expire tomorrow.

The limit J1 needs a majority of clocks, whose nodes "reach no node that saw it". FAKETIME_LIBRARY
is the path of libfaketime.so.1. --control restarts the last five nodes by name instead of the
first.
"""

import time

from history_support import FaultCluster, start_with_faketime, try_request
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s", "number_of_shards": 16}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}
DOCUMENT_COUNT = 100
STEP_SECONDS = 2 * 86400


def count_missing_documents(url):
    paths = [f"/listings/_doc/L{number}" for number in range(DOCUMENT_COUNT)]
    return sum(try_request(url, "GET", path)[0] == 404 for path in paths)


def main():
    with FaultCluster(7, uses_faketime=True, cores=4) as cluster:
        start_with_faketime(cluster)
        nodes = cluster.nodes[::-1] if CONTROL else cluster.nodes
        url = nodes[-1]["url"]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        source = {"expires": int(time.time() + 86400) * 1000}
        index_documents(url, "listings", {f"L{n}": source for n in range(DOCUMENT_COUNT)})
        cluster.wait_for_green()
        for node in nodes[:5]:
            node["process"].kill()
        for node in nodes[:5]:
            cluster.kill(node)
        for node in nodes[:3]:
            cluster.set_clock_offset(node, STEP_SECONDS)
        for node in nodes[:5]:
            cluster.restart(node)
        try:
            wait_until(lambda: count_missing_documents(url), 45, "expiry")
        except TimeoutError:
            print(send_checked(url, "GET", "/_cluster/health").get("problems"))
            return None
        time.sleep(5)
        health = send_checked(url, "GET", "/_cluster/health")
        return (
            f"{count_missing_documents(url)} of {DOCUMENT_COUNT} unexpired documents are deleted; "
            f"health is {health['status']}: {health.get('problems')}"
        )


run_reproduction(main)
