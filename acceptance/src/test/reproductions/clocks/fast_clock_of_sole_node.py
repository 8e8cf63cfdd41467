"""J1 (H8, B1): a sole node whose clock is two days ahead deletes a document that expires tomorrow.

--control leaves the clock unchanged.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, run_reproduction, send_checked, wait_until

SETTINGS = {"expiry.field": "expires", "expiry.interval": "1s"}
MAPPINGS = {"properties": {"expires": {"type": "date"}}}


def main():
    with FaultCluster(1, uses_faketime=True) as cluster:
        node, url = cluster.nodes[0], cluster.urls[0]
        cluster.kill(node)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"settings": SETTINGS, "mappings": MAPPINGS})
        send_checked(url, "PUT", "/listings/_doc/L1", {"expires": int(time.time() + 86400) * 1000})
        cluster.set_clock_offset(node, 0 if CONTROL else 2 * 86400)
        try:
            wait_until(lambda: try_request(url, "GET", "/listings/_doc/L1")[0] == 404, 20, "expiry")
        except TimeoutError:
            return None
        return "the unexpired document is deleted"


run_reproduction(main)
