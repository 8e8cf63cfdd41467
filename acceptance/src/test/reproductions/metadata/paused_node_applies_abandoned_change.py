"""feed-10 (H12): a DELETE that waits in a paused node's socket removes the index's replacement.

The client closes its connection, and repeats the request on another node. --control omits the first
request.
"""

import signal
import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, run_reproduction, send_checked


def main():
    with FaultCluster(3) as cluster:
        rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
        leader_index = next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")
        url, paused = cluster.urls[leader_index], cluster.nodes[leader_index - 1]
        send_checked(paused["url"], "PUT", "/listings")
        cluster.wait_for_green()
        cluster.send_signal(paused, signal.SIGSTOP)
        try:
            if not CONTROL:
                try_request(paused["url"], "DELETE", "/listings", timeout=10)
            send_checked(url, "DELETE", "/listings")
            send_checked(url, "PUT", "/listings")
            send_checked(url, "PUT", "/listings/_doc/L1", {"price": 1})
        finally:
            cluster.send_signal(paused, signal.SIGCONT)
        time.sleep(10)
        if try_request(url, "GET", "/listings/_doc/L1")[0] == 404:
            return "a saved document of the new index gets 404"


run_reproduction(main)
