"""One follower whose disk hangs prevents every trim on the leader, whose disk fills until writes
stop (B1, L7).

Every fsync of one follower blocks. The two other replicas are healthy, and the index has no
consumer. The same eight documents are edited until the leader, which starts with 700 MiB of usable
space, refuses writes. With --control, the follower is killed instead. Needs unshare and a C
compiler (CC, default cc).
"""

import time
from pathlib import Path

from core_support import (
    MIN_USABLE_MIB,
    FaultInjector,
    SmallDisks,
    enter_mount_namespace,
    get_usable_mib,
    log_progress,
    measure_directory,
    send_bulk,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RECOVERY_TIMEOUT_SECONDS = 90


def main():
    enter_mount_namespace()
    with Cluster(3, memory="3gb") as cluster, SmallDisks(cluster, cluster.nodes, 4096) as disks:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"mappings": {"dynamic": False}})
        cluster.wait_for_green()
        first_leader = cluster.find_leader()
        follower = next(node for node in cluster.nodes[1:] if node is not first_leader)
        injector = FaultInjector(cluster, follower)
        cluster.wait_for_green()
        leader = cluster.find_leader()
        if leader is follower:
            raise RuntimeError("an election moved the leadership to the restarted follower")
        # A full leader hands over its leadership, so its successor gets no more space.
        healthy_nodes = [node for node in cluster.nodes if node is not follower]
        for node in healthy_nodes:
            disks.set_usable_space(node, 700)
        if CONTROL:
            cluster.kill(follower)
        else:
            injector.set_rule(FaultInjector.SYNC, FaultInjector.BLOCK, follower["data_directory"])

        def measure_logs():
            return {
                node["name"]: measure_directory(Path(node["data_directory"], "log/segments"))
                for node in cluster.nodes
            }

        for number in range(150):  # Each bulk logs 2 MiB: the new and the previous sources.
            errors = send_bulk(
                url,
                "listings",
                [(f"L{each}", {"text": f"{number:03} " * (1 << 15)}) for each in range(8)],
            )
            if errors and errors[0].get("type") == "cluster_block_exception":
                break
        log_progress(
            f"leader={leader['name']}, follower={follower['name']}, logs in MiB: {measure_logs()}"
        )
        time.sleep(3)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status, response = try_request(url, "PUT", "/listings/_doc/probe", {})
            if status in (200, 201) and min(map(get_usable_mib, healthy_nodes)) >= MIN_USABLE_MIB:
                return None
            time.sleep(2)
        return (
            f"a disk is still full after {RECOVERY_TIMEOUT_SECONDS} s without load; "
            f"writes get {status}: {response.get('error')}; "
            f"logs in MiB: {measure_logs()}"
        )


run_reproduction(main)
