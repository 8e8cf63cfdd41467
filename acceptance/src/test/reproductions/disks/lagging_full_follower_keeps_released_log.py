"""cluster-12 (L7, R14, R15): a follower beyond its full-disk quota never frees a released backlog.

A consumer's backlog fills n2, which is stopped, as the runbook advises. The backlog grows, and n2
starts again and replicates it until its disk is full. The consumer is then deleted, and n2 must
free its log and catch up. --control restarts n2 after the deletion, which resets the quota.
CEDARLINE selects the executable. Needs unshare.
"""

import os
import time
from pathlib import Path

from core_support import (
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    get_usable_mib,
    load_documents,
    log_progress,
    measure_directory,
    stop_node,
    try_request,
    wait_for_full_disk_report,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

RECOVERY_TIMEOUT_SECONDS = 75


def overwrite_documents(url: str, size_mib: int) -> None:
    for _ in range(size_mib // 2):
        documents = [(f"L{number}", {"text": generate_text(1 << 16)}) for number in range(16)]
        load_documents(url, "listings", documents)


def measure_log(node: dict) -> int:
    return measure_directory(Path(node["data_directory"], "log/segments"))


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        Cluster(3, memory="6gb", executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        url, node = cluster.urls[0], cluster.nodes[2]
        definition = {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", definition)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        cluster.wait_for_green()
        overwrite_documents(url, 300)
        disks.set_usable_space(node, 450)
        probe = url, "PUT", "/listings/_doc/probe", {}
        wait_for_full_disk_report(url, node)
        send_checked(*probe)
        stop_node(node)
        overwrite_documents(url, 600)
        cluster.restart(node)
        wait_until(lambda: get_usable_mib(node) == 0 and measure_log(node) > 600, 90, "full disk")
        time.sleep(5)
        send_checked(url, "DELETE", "/_feed/audit")
        log_progress("the consumer is deleted")
        wait_until(lambda: max(map(measure_log, cluster.nodes[:2])) < 150, 150, "trim of the logs")
        log_progress(f"logs in MiB: {list(map(measure_log, cluster.nodes))}")
        if CONTROL:
            stop_node(node)
            cluster.restart(node)
        try:
            wait_until(lambda: get_health(url)[0] == "green", RECOVERY_TIMEOUT_SECONDS, "green")
        except TimeoutError:
            return (
                f"{RECOVERY_TIMEOUT_SECONDS} s after the trim, n2 has {get_usable_mib(node)} MiB"
                f" usable; logs in MiB: {list(map(measure_log, cluster.nodes))}; a write gets"
                f" {try_request(*probe)[0]}; health: {get_health(url)}"
            )
        log_progress(f"green; logs in MiB: {list(map(measure_log, cluster.nodes))}")
        return None


enter_mount_namespace()
run_reproduction(main)
