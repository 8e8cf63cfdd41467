"""L7, B1: after the majority has filled one voter's disk, stopping a second node ends reads and
feeds.

n2 has 40 MiB of usable space, and a client writes 600 MiB, or until it is refused. n1 then stops.
--control leaves n2 its space. CEDARLINE selects the executable. Needs unshare.
"""

import os
import shutil
import time

from core_support import (
    MIB,
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    log_progress,
    send_bulk,
    stop_node,
    try_request,
)
from history_support import FaultCluster

from cluster import CONTROL, is_running, run_reproduction, send_checked

LOAD_MIB = 600
READS = [
    ("GET", "/listings/_doc/L1?timeout=3s", None),
    ("POST", "/listings/_search?timeout=3s", {}),
    ("POST", "/_feed/audit/_read", {"wait": "100ms"}),
    ("GET", "/_feed", None),
]


def list_failed_reads(url: str, reads: list) -> list[str]:
    failures = []
    for method, path, body in reads:
        status, response = try_request(url, method, path, body, timeout=12)
        if status != 200 or response.get("unavailable_ranges"):
            log_progress(f"{url}{path}: {status} {str(response)[:300]}")
            failures.append(f"{method} {path}: {status if status != 200 else 'unavailable_ranges'}")
    return failures


def main(reads: list = READS, stops_leader: bool = False, kills_node: bool = False) -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        FaultCluster(3, memory="3gb", cores=3, executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        url, full_node = cluster.urls[0], cluster.nodes[2]
        for index in ("archive", "listings"):
            definition = {"settings": {"number_of_shards": 3}, "mappings": {"dynamic": False}}
            send_checked(url, "PUT", f"/{index}", definition)
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        send_checked(url, "PUT", "/listings/_doc/L1", {})
        cluster.wait_for_green()
        if not CONTROL:
            disks.set_usable_space(full_node, 40)
            time.sleep(5)
        for number in range(LOAD_MIB // 2):
            documents = [(f"A{number}-{each}", {"t": generate_text(1 << 17)}) for each in range(16)]
            if "cluster_block_exception" in str(errors := send_bulk(url, "archive", documents)):
                log_progress(f"bulk {number} is refused: {errors[0]}")
                break
        free_mib = shutil.disk_usage(full_node["data_directory"]).free // MIB
        log_progress(f"{free_mib} MiB are free; health: {get_health(url)}")
        if failures := list_failed_reads(url, reads):
            return f"with all nodes running: {failures}"
        running, stopped = cluster.nodes[:2]
        if stops_leader and cluster.find_shard_leader("archive") is running:
            running, stopped = stopped, running
        url = running["url"]
        if kills_node:
            cluster.kill(stopped)
        else:
            stop_node(stopped)
        time.sleep(15)
        failures = list_failed_reads(url, reads)
        log_progress(f"n2 is running: {is_running(full_node)}; health: {get_health(url)}")
        return (
            f"15 s after {stopped['name']} stopped, although two nodes run: {failures}"
            if failures
            else None
        )


if __name__ == "__main__":
    enter_mount_namespace()
    run_reproduction(main)
