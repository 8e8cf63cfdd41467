"""leads-6 (F14): a sole node dates an event a day ahead. Once that is trimmed, current start times
get 410.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock unchanged.
"""

import time

from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, send_request


def main():
    with FaultCluster(1, uses_faketime=True, cores=2) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        cluster.kill(node)
        cluster.set_clock_offset(node, 0 if CONTROL else 86_400)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"settings": {"feed.retention_bytes": "0b"}})
        send_checked(url, "PUT", "/listings/_doc/L1", {})
        cluster.set_clock_offset(node, 0)
        time.sleep(20)
        body = {"index": "listings", "start": int(time.time() * 1000)}
        if (status := send_request(url, "PUT", "/_feed/audit", body)[0]) != 200:
            return f"20 s after the correction, the current start time gets {status}"


run_reproduction(main)
