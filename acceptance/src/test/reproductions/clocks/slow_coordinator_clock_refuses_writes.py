"""J30: keyless writes get 503 from a coordinator whose wall clock is 15 minutes behind.

The shard must be ten minutes old, so the script takes about 12 minutes. FAKETIME_LIBRARY is the
path of libfaketime.so.1. The same write is first sent with the right clock. --control leaves the
clock unchanged.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, run_reproduction, send_checked


def main():
    with FaultCluster(2, uses_faketime=True, cores=2) as cluster:
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        leader = cluster.find_shard_leader("listings")
        coordinator = next(node for node in cluster.nodes if node is not leader)
        cluster.kill(coordinator)
        cluster.restart(coordinator)
        time.sleep(640)
        send_checked(coordinator["url"], "PUT", "/listings/_doc/L1", {})
        cluster.set_clock_offset(coordinator, 0 if CONTROL else -900)
        time.sleep(3)
        responses = [
            try_request(coordinator["url"], "PUT", "/listings/_doc/L1", {}) for _ in range(5)
        ]
        if failures := [response for status, response in responses if status != 200]:
            return (
                f"{len(failures)} of 5 keyless writes fail: {failures[0].get('status')} "
                f"{failures[0].get('error', {}).get('reason')}"
            )


run_reproduction(main)
