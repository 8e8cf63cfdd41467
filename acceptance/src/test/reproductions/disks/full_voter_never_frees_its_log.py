"""A voter that is down while a consumer releases its backlog keeps that backlog and blocks writes
permanently (L7, R14, R15).

A consumer has a backlog, and the tmpfs of one node shrinks until it is nearly full. The node is
killed, the consumer is deleted, and the other replicas trim their logs. The node is then started
again. It needs a copy, and the copy does not fit beside the obsolete log, which the node drops only
after a copy. With --control, the node keeps running. Needs unshare and about 1.5 GB of memory for
the tmpfs.
"""

import time
from pathlib import Path

from core_support import (
    MIN_USABLE_MIB,
    SmallDisks,
    disable_log_retention,
    enter_mount_namespace,
    generate_text,
    get_health,
    get_usable_mib,
    load_documents,
    log_progress,
    measure_directory,
    try_request,
    wait_for_full_disk_report,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

SHARD_MIB = 540  # More than the 512 MiB of usable space at which writes are refused.
RECOVERY_TIMEOUT_SECONDS = 75


def main():
    enter_mount_namespace()
    with Cluster(3, memory="3gb") as cluster, SmallDisks(cluster, cluster.nodes[2:], 8192) as disks:
        url, node = cluster.urls[0], cluster.nodes[2]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"feed.retention_bytes": "1mb"}, "mappings": {"dynamic": False}},
        )
        cluster.wait_for_green()
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        for number in range(SHARD_MIB // 2):
            load_documents(
                url,
                "listings",
                [(f"L{number}-{each}", {"text": generate_text(1 << 17)}) for each in range(16)],
            )
        disks.set_usable_space(node, 450)

        def is_write_refused():
            return try_request(url, "PUT", "/listings/_doc/probe", {})[0] == 429

        def measure_log(member):
            return measure_directory(Path(member["data_directory"], "log/segments"))

        wait_for_full_disk_report(url, node)
        send_checked(url, "PUT", "/listings/_doc/probe", {})
        if not CONTROL:
            cluster.kill(node)
        wait_until(
            lambda: try_request(url, "DELETE", "/_feed/audit")[0] in (200, 404),
            60,
            "deletion of the consumer",
        )
        for _ in range(20):  # Edits resume, because the full node is down or has trimmed its log.
            load_documents(
                url,
                "listings",
                [(f"L0-{each}", {"text": generate_text(1 << 17)}) for each in range(8)],
            )
        wait_until(
            lambda: all(measure_log(each) < 20 for each in cluster.nodes[:2]),
            120,
            "trim of the logs",
        )
        log_progress("the other replicas have trimmed their logs")
        if not CONTROL:
            cluster.restart(node)
            wait_until(
                lambda: try_request(node["url"], "GET", "/_cluster/health")[0] == 200,
                90,
                "start of the node",
            )
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if get_health(url)[0] == "green" and not is_write_refused():
                return None
            time.sleep(2)
        status, response = try_request(url, "PUT", "/listings/_doc/probe", {})
        if status < 300 and get_usable_mib(node) >= MIN_USABLE_MIB:
            return None
        copy_errors = [
            line
            for line in (cluster.directory / "launcher.log").read_text().splitlines()
            if "the copy of" in line
        ]
        return (
            f"{RECOVERY_TIMEOUT_SECONDS} s after the restart, without any consumer, writes get "
            f"{status}: {response.get('error')}; "
            f"logs in MiB: {[measure_log(each) for each in cluster.nodes]}; usable: "
            f"{get_usable_mib(node)} MiB; "
            f"{len(copy_errors)} failed copies, the last: {copy_errors[-1:]}"
        )


disable_log_retention()
run_reproduction(main)
