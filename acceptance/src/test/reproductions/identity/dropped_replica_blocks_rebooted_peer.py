"""A replica that drops its data for a copy that never fits leaves a rebooted peer suspect (R2).

n2 is down until the others have trimmed the entries that it lacks, and returns without space for a
consumer's backlog. n1 then reboots, while n0 and n2 run. --control restarts only the process of n1.
Needs unshare.
"""

import os
import time
from pathlib import Path

from core_support import (
    SmallDisks,
    disable_log_retention,
    enter_mount_namespace,
    get_health,
    load_documents,
    log_progress,
    measure_directory,
    try_request,
)
from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, wait_until

USABLE_MIB = 540
BACKLOG_MIB = 680
TIMEOUT_SECONDS = 30


def write_log(url: str, size_mib: int) -> None:
    for number in range(size_mib // 2):  # Each edit logs its new and its previous source.
        source = {"text": f"{number:03} " * (1 << 15)}
        load_documents(url, "listings", [(f"L{each}", source) for each in range(8)])


def main() -> str | None:
    enter_mount_namespace()
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        FaultCluster(3, executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        url, (_, rebooted, outdated) = cluster.urls[0], cluster.nodes
        body = {"settings": {"feed.retention_bytes": "1mb"}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", body)
        cluster.wait_for_green()
        time.sleep(8)  # The node builds its reserve files.
        disks.set_usable_space(outdated, USABLE_MIB)
        cluster.kill(outdated)
        write_log(url, 100)
        segments = [Path(each["data_directory"], "log/segments") for each in cluster.nodes[:2]]
        wait_until(lambda: max(map(measure_directory, segments)) < 80, 120, "trim of the logs")
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_log(url, BACKLOG_MIB)
        cluster.restart(outdated)
        wait_until(lambda: "are usable" in Path(outdated["log_file"]).read_text(), 60, "refusal")
        time.sleep(2)
        send_checked(url, "PUT", "/listings/_doc/before", {"text": "a"})
        log_progress(f"before the reboot: {get_health(url)}")
        cluster.kill(rebooted)
        if not CONTROL:
            cluster.delete_marker(rebooted)
        cluster.restart(rebooted)
        path = "/listings/_doc/after?timeout=2s"
        try:
            wait_until(
                lambda: try_request(url, "PUT", path, {"text": "a"})[0] in (200, 201),
                TIMEOUT_SECONDS,
                "acknowledged write",
            )
            return None
        except TimeoutError as error:
            return f"all nodes run, but there is {error}; health: {get_health(url)}"


disable_log_retention()
run_reproduction(main)
