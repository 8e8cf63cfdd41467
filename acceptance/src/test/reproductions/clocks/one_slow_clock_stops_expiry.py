"""W27, H8: one of three clocks is a day behind, and the cluster restarts. The nodes with correct
clocks then delay expiry by a day, also after the wrong clock is corrected.

No clock ever steps ahead before the check. The script restarts the cluster up to six times, since
a race decides, and starts the third node last.
FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock right.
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
    return sum(try_request(url, "GET", path)[0] == 200 for path in paths)


def list_delays(url):
    problems = send_checked(url, "GET", "/_cluster/health").get("problems", [])
    return [problem.split(",")[0] for problem in problems if "delays expiry" in problem]


def wait_for_leaders(url):
    def has_leaders():
        health = try_request(url, "GET", "/_cluster/health")[1]
        return health.get("status") in ("green", "yellow") and all(
            try_request(url, "GET", f"/listings/_doc/L{number}")[0] in (200, 404)
            for number in range(10)
        )

    wait_until(has_leaders, 90, "leaders")


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        start_with_faketime(cluster)
        url, slow_node = cluster.urls[0], cluster.nodes[2]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        cluster.set_clock_offset(slow_node, 0 if CONTROL else -86400)
        for restart_count in range(1, 7):
            for node in cluster.nodes:
                cluster.kill(node)
            for node in (slow_node, cluster.nodes[0]):
                cluster.restart(node)
            wait_until(lambda: try_request(slow_node["url"], "GET", "/")[0] == 200, 60, "start")
            cluster.restart(cluster.nodes[1])
            for each_url in cluster.urls:
                wait_for_leaders(each_url)
            time.sleep(4)
            print(f"after restart {restart_count}: {list_delays(url)}")
            if list_delays(url):
                break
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
