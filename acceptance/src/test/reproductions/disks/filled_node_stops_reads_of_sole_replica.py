"""L7: writes to a replicated index fill a node's disk completely, and end reads of its sole
replicas.

n2 has 40 MiB of usable space, and a client writes 600 MiB to archive, or until it is refused. The
index single has no further replicas, and gets no writes. With --drain, the runbook's drain of n2
must complete instead. --control leaves n2 its space. CEDARLINE selects the executable. Needs
unshare.
"""

import os
import shutil
import sys
import time

from core_support import (
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    load_documents,
    log_progress,
    send_bulk,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

LOAD_MIB = 600
DRAIN_TIMEOUT_SECONDS = 150


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        Cluster(4, memory="4gb", cores=4, executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes[2:3], 4096) as disks,
    ):
        url, node, ids = cluster.urls[0], cluster.nodes[2], [str(each) for each in range(40)]
        for index, replica_count in (("archive", 2), ("single", 0)):
            settings = {"number_of_shards": 4, "number_of_replicas": replica_count}
            definition = {"settings": settings, "mappings": {"dynamic": False}}
            send_checked(url, "PUT", f"/{index}", definition)
        load_documents(url, "single", [(each, {}) for each in ids])
        cluster.wait_for_green()
        if not CONTROL:
            disks.set_usable_space(node, 40)
            time.sleep(5)
        for number in range(LOAD_MIB // 2):
            documents = [(f"A{number}-{each}", {"t": generate_text(1 << 17)}) for each in range(16)]
            if "cluster_block_exception" in str(send_bulk(url, "archive", documents)):
                break
        time.sleep(8)
        log_progress(f"{shutil.disk_usage(node['data_directory'])}; health: {get_health(url)}")
        status = try_request(url, "POST", "/single/_search?timeout=3s", {})[0]
        documents = try_request(url, "POST", "/single/_mget?timeout=3s", {"ids": ids})[1]["docs"]
        error_count = sum("error" in document for document in documents)
        result = f"a search of single gets {status}, and {error_count} of 40 gets fail"
        log_progress(result)
        if "--drain" not in sys.argv:
            return result if status != 200 or error_count else None
        send_checked(url, "POST", "/_nodes/n2/_drain")
        for _ in range(DRAIN_TIMEOUT_SECONDS // 10):
            time.sleep(10)
            drain = send_checked(url, "GET", "/_nodes/n2/_drain")
            log_progress(f"{drain}; {shutil.disk_usage(node['data_directory']).free} free bytes")
            if drain["completed"]:
                return None
        return f"the drain is at {drain} after {DRAIN_TIMEOUT_SECONDS} s; {get_health(url)}"


enter_mount_namespace()
run_reproduction(main)
