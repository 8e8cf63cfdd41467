"""J29 (L7, R15): a node exits at its start if its disk has filled again before the reserve for a
start is rebuilt.

--control fills the disk only before the first start. Needs unshare.
"""

import shutil
from pathlib import Path

from core_support import MIB, SmallDisks, enter_mount_namespace, try_request

from cluster import CONTROL, Cluster, is_running, run_reproduction, send_checked, wait_until


def main() -> str | None:
    with Cluster(1, memory="1gb", cores=2) as cluster, SmallDisks(cluster, cluster.nodes, 2048):
        url, node = cluster.urls[0], cluster.nodes[0]
        send_checked(url, "PUT", "/listings/_doc/L1", {})
        for start_count in range(1, 4):
            cluster.kill(node)
            if start_count == 1 or not CONTROL:
                used_bytes = shutil.disk_usage(node["data_directory"]).used
                SmallDisks.resize_disk(node, used_bytes // MIB + 1)
                with open(Path(node["data_directory"], "other-program"), "ab") as file:
                    file.write(bytes(shutil.disk_usage(node["data_directory"]).free))
            cluster.restart(node)
            wait_until(
                lambda: (
                    not is_running(node) or try_request(url, "GET", "/listings/_doc/L1")[0] == 200
                ),
                120,
                "successful get or exit",
            )
            if not is_running(node):
                last_lines = Path(cluster.log.name).read_text().splitlines()
                reason = next(line for line in reversed(last_lines) if not line.startswith("\t"))
                return f"start {start_count} on a full disk exited: {reason}"
        return None


enter_mount_namespace()
run_reproduction(main)
