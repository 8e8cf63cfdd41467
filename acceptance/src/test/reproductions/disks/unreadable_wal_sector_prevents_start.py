"""core-16: one unreadable sector in the unused part of log/wal stops every start of the node.

Reads of the last sector fail with EIO. --control injects no fault.
"""

import errno
from pathlib import Path

from core_support import FaultInjector, get_health, log_progress
from history_support import FaultCluster

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

SECTOR_BYTES = 512
START_COUNT = 3


def main(damages_first_sector=False):
    with Cluster(3, memory="3gb") as cluster:
        node = cluster.nodes[2]
        send_checked(cluster.urls[0], "PUT", "/listings/_doc/L0", {"price": 1})
        injector = FaultInjector(cluster, node)
        cluster.wait_for_green()
        cluster.kill(node)
        wal_bytes = Path(node["data_directory"], "log", "wal").stat().st_size
        offset = 0 if damages_first_sector else wal_bytes - SECTOR_BYTES
        if damages_first_sector:
            FaultCluster.delete_marker(cluster, node)
        if not CONTROL:
            injector.set_rule(
                injector.READ,
                injector.FAIL,
                "/log/wal",
                argument=errno.EIO,
                offsets=(offset, offset + SECTOR_BYTES),
            )
        exit_codes = []
        for _ in range(START_COUNT):
            cluster.restart(node)
            process = cluster.restarted[-1]
            wait_until(
                lambda process=process: (
                    process.poll() is not None or get_health(node["url"])[0] == "green"
                ),
                120,
                "exit or green health",
            )
            if process.poll() is None:
                return None
            exit_codes.append(process.returncode)
        log_progress((cluster.directory / "launcher.log").read_text()[-500:])
        return f"{START_COUNT} starts ended with the exit codes {exit_codes}"


if __name__ == "__main__":
    run_reproduction(main)
