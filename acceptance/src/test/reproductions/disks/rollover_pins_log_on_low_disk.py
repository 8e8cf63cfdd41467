"""A rollover that waits for disk space prevents every trim of the log, so writes stop permanently
(L7, H3, R15).

One node has a tmpfs with a little over 1 GiB of usable space. During a rollover's build, a
temporary file takes the node below 1 GiB, where the build pauses. Ten documents are then edited
repeatedly, and the file is deleted again. The index has no consumer. With --control, there is no
rollover. Needs unshare and about 1.5 GB of memory for the tmpfs.
"""

import random
import time
from pathlib import Path

from core_support import (
    MIN_USABLE_MIB,
    SmallDisks,
    enter_mount_namespace,
    get_usable_mib,
    load_documents,
    log_progress,
    measure_directory,
    send_bulk,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

DOCUMENT_COUNT = 150_000
RECOVERY_TIMEOUT_SECONDS = 100


def main():
    enter_mount_namespace()
    with Cluster(3, memory="3gb") as cluster, SmallDisks(cluster, cluster.nodes[2:], 4096) as disks:
        url, node = cluster.urls[0], cluster.nodes[2]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"mappings": {"dynamic": False, "properties": {"title": {"type": "text"}}}},
        )
        cluster.wait_for_green()
        for start in range(0, DOCUMENT_COUNT, 5000):
            load_documents(
                url,
                "listings",
                [
                    (f"L{number}", {"title": random.randbytes(60).hex(" ", 5)})
                    for number in range(start, start + 5000)
                ],
            )
        send_checked(url, "POST", "/listings/_refresh")
        disks.set_usable_space(node, 1100)

        def describe_disk():
            sizes = {
                name: measure_directory(Path(node["data_directory"], name))
                for name in ("log/segments", "stores", "search")
            }
            return f"usable={get_usable_mib(node)} MiB, sizes in MiB: {sizes}"

        task_path = None
        if not CONTROL:
            task_path = "/_tasks/" + send_checked(url, "POST", "/listings/_rollover", {})["task"]
            wait_until(
                lambda: list(Path(node["data_directory"]).glob("search/*_2")),
                60,
                "build of generation 2",
            )
        # Stands for the growth of a large new generation, which takes minutes at full size.
        Path(node["data_directory"], "other-file").write_bytes(bytes(120 << 20))
        time.sleep(3)
        log_progress(
            f"{describe_disk()}; task: "
            f"{task_path and send_checked(url, 'GET', task_path)['progress']}"
        )
        for number in range(350):
            description = f"{number:03} " * 25_000
            errors = send_bulk(
                url, "listings", [(f"L{each}", {"description": description}) for each in range(10)]
            )
            if errors and errors[0].get("type") == "cluster_block_exception":
                log_progress(f"writes are refused: {describe_disk()}")
                break
        Path(node["data_directory"], "other-file").unlink()
        time.sleep(2)
        for number in range(100):
            description = f"{number:03} " * 25_000
            errors = send_bulk(
                url, "listings", [(f"L{each}", {"description": description}) for each in range(10)]
            )
            if errors and errors[0].get("type") == "cluster_block_exception":
                break
        time.sleep(3)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            status, response = try_request(url, "PUT", "/listings/_doc/probe", {})
            if status in (200, 201) and get_usable_mib(node) >= MIN_USABLE_MIB:
                log_progress(f"writes succeed: {describe_disk()}")
                return None
            time.sleep(2)
        return (
            f"the disk is still full after {RECOVERY_TIMEOUT_SECONDS} s without load or "
            f"consumer; writes get {status}: {response.get('error')}; "
            f"{describe_disk()}; task: "
            f"{task_path and send_checked(url, 'GET', task_path)['progress']}"
        )


run_reproduction(main)
