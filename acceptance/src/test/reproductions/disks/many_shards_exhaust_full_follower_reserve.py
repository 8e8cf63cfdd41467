"""cluster-10 (L7): a full follower's quota is per shard, so an index with 64 shards still fills its
disk, and ends the reads of idle indices.

n2 has 40 MiB of usable space, and a client writes 600 MiB to archive, or until it is refused.
--control gives archive 3 shards. --previous runs PREVIOUS_CEDARLINE. Needs unshare.
"""

import os
import shutil
import sys
import time

from core_support import (
    MIB,
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    load_documents,
    log_progress,
    send_bulk,
    stop_node,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
SHARD_COUNT = 3 if CONTROL else int(os.environ.get("SHARD_COUNT", 64))
LOAD_MIB = 600
DOCUMENT_IDS = [str(number) for number in range(40)]


def list_failed_reads(url: str, index: str) -> list[str]:
    status = try_request(url, "POST", f"/{index}/_search?timeout=3s", {})[0]
    response = try_request(url, "POST", f"/{index}/_mget?timeout=3s", {"ids": DOCUMENT_IDS})[1]
    found_count = sum(document.get("found", False) for document in response.get("docs", []))
    result = f"a search of {index} gets {status}, and {found_count} of 40 gets succeed"
    log_progress(f"{result}; health: {str(get_health(url))[:500]}")
    return [] if status == 200 and found_count == len(DOCUMENT_IDS) else [result]


def main() -> str | None:
    with (
        Cluster(3, memory="6gb", cores=6, executable=EXECUTABLE) as cluster,
        SmallDisks(cluster, cluster.nodes[2:], 4096) as disks,
    ):
        url, full_node = cluster.urls[0], cluster.nodes[2]
        for index, shard_count, replica_count in (
            ("archive", SHARD_COUNT, 2),
            ("listings", 3, 2),
            ("single", 3, 0),
        ):
            settings = {"number_of_shards": shard_count, "number_of_replicas": replica_count}
            definition = {"settings": settings, "mappings": {"dynamic": False}}
            send_checked(url, "PUT", f"/{index}", definition)
            load_documents(url, index, [(each, {}) for each in DOCUMENT_IDS])
        cluster.wait_for_green()
        disks.set_usable_space(full_node, 40)
        time.sleep(5)
        for number in range(LOAD_MIB // 2):
            documents = [(f"A{number}-{each}", {"t": generate_text(1 << 17)}) for each in range(16)]
            if "cluster_block_exception" in str(send_bulk(url, "archive", documents)):
                break
        time.sleep(8)
        free_mib = shutil.disk_usage(full_node["data_directory"]).free // MIB
        log_progress(f"n2 has {free_mib} MiB free after {number + 1} bulks")
        failures = list_failed_reads(url, "single")
        stop_node(cluster.nodes[1])
        time.sleep(10)
        failures += [f"after n1 stops, {each}" for each in list_failed_reads(url, "listings")]
        return f"n2 has {free_mib} MiB free: {'; '.join(failures)}" if failures else None


enter_mount_namespace()
run_reproduction(main)
