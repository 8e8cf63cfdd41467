"""cluster-18 (L6, L7): while its followers have under 512 MiB usable, a leader whose fsync hangs
does not hand over. A consumer cannot commit, which is what would free the disks.

--control leaves 900 MiB. CEDARLINE selects the executable. Needs unshare and cc.
"""

import os
import time

from core_support import (
    FaultInjector,
    SmallDisks,
    enter_mount_namespace,
    get_health,
    load_documents,
    log_progress,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

DOCUMENT_IDS = [f"L{number}" for number in range(40)]


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        Cluster(3, memory="3gb", executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes, 4096) as disks,
    ):
        url, node = cluster.urls[0], cluster.nodes[2]
        injector = FaultInjector(cluster, node)
        cluster.wait_for_green()
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 3}})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        load_documents(url, "listings", [(each, {}) for each in DOCUMENT_IDS])
        cluster.wait_for_green()
        for each in cluster.nodes:
            disks.set_usable_space(each, 900 if CONTROL else 450)
        time.sleep(12)
        cursor = send_checked(url, "POST", "/_feed/audit/_read", {})["cursor"]
        injector.set_rule(FaultInjector.SYNC, FaultInjector.BLOCK, node["data_directory"])
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            status = try_request(url, "POST", "/_feed/audit/_commit", {"cursor": cursor})[0]
            page = try_request(url, "POST", "/listings/_mget?timeout=3s", {"ids": DOCUMENT_IDS})[1]
            found_count = sum(each.get("found", False) for each in page.get("docs", []))
            result = f"a commit gets {status}, and {found_count} of 40 gets succeed"
            log_progress(f"{result}; {injector.get_hit_count()} fsyncs hang")
            if status == 200 and found_count == len(DOCUMENT_IDS):
                return None
        return f"{result}; health: {get_health(url)[0]}"


enter_mount_namespace()
run_reproduction(main)
