"""One failed read of a table file, with all data intact, leaves a shard without a leader
indefinitely (R15, R2).

Case single_node: one pread fails with EIO. Case three_nodes (default): one pread fails on each
node, as in a brief outage of shared storage. CASE selects one. The control injects no error. Needs
a C compiler (CC, default cc).
"""

import errno
import os
import time
from pathlib import Path

from core_support import FaultInjector, generate_text, get_health, load_documents, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

CASE = os.environ.get("CASE", "three_nodes")
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 45))


def main():
    with Cluster(1 if CASE == "single_node" else 3, memory="3gb", cores=4) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"mappings": {"dynamic": False}})
        cluster.wait_for_green()
        load_documents(
            url,
            "listings",
            [(f"L{number}", {"text": generate_text(1000)}) for number in range(2000)],
        )
        wait_until(
            lambda: all(
                any(
                    path.stat().st_size > 1e6
                    for path in Path(node["data_directory"]).glob("stores/*/*.sst")
                )
                for node in cluster.nodes
            ),
            150,
            "flush of all stores",
        )
        time.sleep(2)
        injectors = {node["name"]: FaultInjector(cluster, node) for node in cluster.nodes}
        cluster.wait_for_green()
        for injector in [] if CONTROL else injectors.values():
            injector.set_rule(FaultInjector.READ, FaultInjector.FAIL, ".sst", errno.EIO, count=1)
        for number in range(0, 2000, 20):
            status, response = try_request(url, "GET", f"/listings/_doc/L{number}", timeout=40)
            if status != 200:
                print("get during the fault:", status, str(response)[:200])
                break
        for injector in injectors.values():
            injector.clear_rule()
        print(
            "failed reads:",
            {name: injector.get_hit_count() for name, injector in injectors.items()},
        )
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            if (
                status := try_request(
                    url, "PUT", "/listings/_doc/later?timeout=3s", {"text": "lamp"}
                )[0]
            ) in (200, 201):
                return None
            time.sleep(1)
        health = get_health(url)
        for node in cluster.nodes:
            cluster.kill(node)
            cluster.restart(node)
        cluster.wait_for_green()
        print(
            "documents after a restart of all nodes:",
            send_checked(url, "GET", "/listings/_count")["count"],
        )
        return (
            f"{OBSERVATION_SECONDS} s after the fault ended, a write has status {status}; "
            f"health: {health}"
        )


run_reproduction(main)
