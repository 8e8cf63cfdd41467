"""history-5 (W6): an alias's former index is deleted while a sole node's clock is a day ahead.
After the correction, the alias refuses new UUIDv7 keys.

FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock unchanged.
"""

import time

from history_support import FaultCluster, create_uuid7

from cluster import CONTROL, run_reproduction, send_checked, send_request


def main():
    with FaultCluster(1, uses_faketime=True, cores=2) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        send_checked(
            url,
            "PUT",
            "/listings-1",
            {"aliases": {"listings": {}}, "settings": {"number_of_replicas": 0}},
        )
        cluster.kill(node)
        cluster.set_clock_offset(node, 0 if CONTROL else 86_400)
        cluster.restart(node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings-2", {"aliases": {"listings": {"is_write_index": True}}})
        send_checked(url, "DELETE", "/listings-1")
        cluster.set_clock_offset(node, 0)
        time.sleep(15)
        headers = {"Idempotency-Key": create_uuid7()}
        if (status := send_request(url, "PUT", "/listings/_doc/L1", {}, headers)[0]) != 201:
            return f"15 s after the correction, a new key of the alias gets {status}"


run_reproduction(main)
