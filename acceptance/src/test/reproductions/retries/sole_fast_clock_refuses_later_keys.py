"""leads-3 (R15, W6): a sole node whose clock was a day ahead refuses UUIDv7 keys after its
correction.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock unchanged.
"""

import time

from history_support import FaultCluster, create_uuid7

from cluster import CONTROL, run_reproduction, send_checked, send_request


def main():
    with FaultCluster(1, uses_faketime=True, cores=2) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        cluster.kill(node)
        cluster.set_clock_offset(node, 0 if CONTROL else 86_400)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"settings": {"idempotency.retention": "10s"}})
        send_checked(url, "PUT", "/listings/_doc/L1", {})
        time.sleep(25)
        cluster.set_clock_offset(node, 0)
        time.sleep(15)
        headers = {"Idempotency-Key": create_uuid7()}
        if (status := send_request(url, "PUT", "/listings/_doc/L2", {}, headers)[0]) != 201:
            return f"15 s after the correction, a new UUIDv7 key gets {status}"


run_reproduction(main)
