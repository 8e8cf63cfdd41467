"""J26 (R7, X5): an index that is created while one of three nodes is down has no leader after one
node is lost, though two run.

--control creates the index while all nodes run.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, run_reproduction, send_checked, wait_until


def main():
    with FaultCluster(3) as cluster:
        url = cluster.urls[0]
        if not CONTROL:
            cluster.kill(cluster.nodes[2])
            time.sleep(5)
        if try_request(url, "PUT", "/listings", timeout=60)[0] == 503:
            return None
        send_checked(url, "PUT", "/listings/_doc/L1?timeout=60s", {})
        if CONTROL:
            cluster.wait_for_green()
            cluster.kill(cluster.nodes[2])
        cluster.kill(cluster.nodes[1])
        cluster.restart(cluster.nodes[2])
        wait_until(
            lambda: try_request(cluster.urls[2], "GET", "/_feed")[0] == 200, 90, "metadata leader"
        )
        try:
            wait_until(
                lambda: try_request(url, "GET", "/listings/_doc/L1?timeout=2s")[0] == 200,
                75,
                "successful get",
            )
        except TimeoutError:
            return (
                "two of three nodes run, but a saved document is unreadable for 75 s: "
                f"{try_request(url, 'GET', '/_cluster/health')[1].get('problems')}"
            )


run_reproduction(main)
