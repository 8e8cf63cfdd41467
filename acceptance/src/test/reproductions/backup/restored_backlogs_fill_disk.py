"""operations-44 (O2, docs/runbook.md#the-disks-of-a-majority-are-lost): a restore logs one copy of
a backlog for each consumer, so it does not fit on a disk of the source's size, and the index stays
closed.

--control has one consumer. --previous runs release 0.2.0. Needs unshare.
"""

import os
import sys

from core_support import SmallDisks, enter_mount_namespace, get_usable_mib, log_progress
from operations_support import call_api, call_checked, run_checked, run_command, write_documents

from cluster import CONTROL, Cluster, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
CONSUMER_COUNT = 1 if CONTROL else 6
USABLE_MIB = 900


def main() -> str | None:
    with (
        Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster,
        SmallDisks(cluster, cluster.nodes, 4096) as disks,
    ):
        [node], [url] = cluster.nodes, cluster.urls
        disks.set_usable_space(node, USABLE_MIB)
        settings = {"number_of_shards": 2, "number_of_replicas": 0}
        call_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"dynamic": False}}
        )
        for number in range(CONSUMER_COUNT):
            call_checked(url, "PUT", f"/_feed/consumer{number}", {"index": "listings"})
        for price in range(5):
            source = {"price": price, "text": "x" * 10_000}
            write_documents(url, "listings", ((f"L{n}", source) for n in range(1000)), 200)
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", url, executable=EXECUTABLE)
        source_mib = USABLE_MIB - get_usable_mib(node)
        for number in range(CONSUMER_COUNT):
            call_checked(url, "DELETE", f"/_feed/consumer{number}")
        call_checked(url, "DELETE", "/listings")
        for _ in range(3):  # The deletion frees its space in the background.
            disks.set_usable_space(node, USABLE_MIB)
        log_progress(f"the source took {source_mib} MiB")
        exit_code, output = run_command(
            "restore", directory, "--url", url, executable=EXECUTABLE, timeout=400
        )
        status = call_api(url, "GET", "/listings/_doc/L1")[0]
        if (exit_code, status) == (0, 200):
            return None
        return (
            f"the source took {source_mib} MiB, but restore exited with {exit_code} after"
            f" {USABLE_MIB - get_usable_mib(node)} MiB, and a get has status {status}: "
            + output[-330:]
        )


enter_mount_namespace()
run_reproduction(main)
