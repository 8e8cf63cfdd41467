"""Deleting an index frees nothing on a node whose disk is completely full, so writes stay refused
(L7).

The tmpfs of one node shrinks to its used size, as if another program had taken all space including
the released reserve. An index is then deleted to free space. With --control, 1 MiB stays free.
Needs unshare.
"""

import shutil
import subprocess
import time
from pathlib import Path

from core_support import MIB, SmallDisks, enter_mount_namespace, generate_text, load_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def main():
    enter_mount_namespace()
    with Cluster(3, memory="3gb") as cluster, SmallDisks(cluster, cluster.nodes[2:], 4096):
        url, data_directory = cluster.urls[0], Path(cluster.nodes[2]["data_directory"])
        send_checked(url, "PUT", "/archive", {"mappings": {"dynamic": False}})
        cluster.wait_for_green()
        for number in range(20):
            load_documents(
                url,
                "archive",
                [(f"A{number}-{each}", {"text": generate_text(1 << 17)}) for each in range(8)],
            )
        time.sleep(
            35
        )  # One checkpoint interval, so that the store and the search index are on the disk.
        for _ in range(20):
            size_bytes = shutil.disk_usage(data_directory).used + (MIB if CONTROL else 0)
            subprocess.run(["mount", "-o", f"remount,size={size_bytes}", data_directory])
            time.sleep(0.25)
        send_checked(url, "DELETE", "/archive")
        try:
            wait_until(
                lambda: not list(data_directory.glob("stores/*/CURRENT")),
                45,
                "deletion of the store",
            )
            return None
        except TimeoutError:
            log_lines = (cluster.directory / "launcher.log").read_text().splitlines()
            causes = [
                log_lines[number + 1]
                for number, line in enumerate(log_lines[:-1])
                if "cannot delete the replicas" in line
            ]
            return (
                f"45 s after the acknowledged deletion, the node still holds the index and has "
                f"{shutil.disk_usage(data_directory).free} free bytes; {len(causes)} attempts "
                f"failed, the last: {causes[-1:]}"
            )


run_reproduction(main)
