"""Health is green while the metadata group lacks a voter, so stopping the next node loses its
majority (L10, R2).

The metadata snapshot of one node is damaged while the node is down. After its restart, the cluster
removes that voter and rebuilds it. As in a rolling restart, the next node is stopped as soon as
health is green. With --control, the snapshot stays intact.
"""

import time
from pathlib import Path

from core_support import get_health, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

METADATA_CHANGE_COUNT = 140  # A snapshot is written every 128 entries.


def main():
    with Cluster(3, memory="3gb") as cluster:
        url, damaged_node, next_node = cluster.urls[0], cluster.nodes[2], cluster.nodes[1]
        send_checked(url, "PUT", "/listings", {})
        for number in range(METADATA_CHANGE_COUNT):
            send_checked(url, "PUT", "/listings/_settings", {"max_result_window": 10_001 + number})
        cluster.wait_for_green()
        metadata_directory = Path(damaged_node["data_directory"], "metadata")
        snapshot = wait_until(
            lambda: next(metadata_directory.rglob("*snapshot"), None), 30, "metadata snapshot"
        )
        cluster.kill(damaged_node)
        if not CONTROL:
            snapshot.write_bytes(bytes(snapshot.stat().st_size))
        cluster.restart(damaged_node)
        wait_until(lambda: get_health(url)[0] == "green", 120, "green health")
        cluster.kill(next_node)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            status, _ = try_request(url, "PUT", "/listings/_doc/1", {"new_field": 1})
            if status in (200, 201):
                return None
            time.sleep(1)
        return (
            "health was green, yet with one of three nodes stopped, a write with a new field "
            f"still gets {status} "
            f"after 30 s, and health is {get_health(url)}"
        )


run_reproduction(main)
