"""core-95 (H17, L10): all clocks step two days ahead, all nodes stop, and the clocks are corrected
before the start. Health stays yellow, and expiry runs late by the length of the stop.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control omits the stop.
"""

import time

from history_support import FaultCluster, list_expiry_delays, start_with_faketime

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s"}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        start_with_faketime(cluster)
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        for node in cluster.nodes:
            cluster.set_clock_offset(node, 2 * 86400)
        wait_until(lambda: len(list_expiry_delays(url)) == 3, 30, "report of the jump")
        time.sleep(2)
        stopped_nodes = [] if CONTROL else cluster.nodes
        for node in stopped_nodes:
            cluster.kill(node)
        for node in cluster.nodes:
            cluster.set_clock_offset(node, 0)
        time.sleep(12)
        for node in stopped_nodes:
            cluster.restart(node)
        try:
            wait_until(cluster.is_green, 30, "green health")
        except TimeoutError:
            return f"after the correction of all clocks, health says {list_expiry_delays(url)}"
        return None


run_reproduction(main)
