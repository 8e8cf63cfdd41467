"""One failed read in a compaction stops a replica with intact data until its node restarts (R15,
R2).

One pread fails with EIO on each node, as in a brief outage of shared storage. The replicas compact
at the same time, so the shard has no leader, and none of them reopens. NODE_COUNT defaults to 3.
The control injects no error. Needs a C compiler (CC, default cc).
"""

import errno
import itertools
import os
import time
from pathlib import Path

from core_support import (
    FaultInjector,
    generate_text,
    get_health,
    load_documents,
    log_progress,
    send_bulk,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked

NODE_COUNT = int(os.environ.get("NODE_COUNT", 3))
OBSERVATION_SECONDS = 42


def create_batch(number):
    return [(f"L{number}-{item}", {"text": generate_text(10_000)}) for item in range(200)]


def has_table(node):
    tables = Path(node["data_directory"]).glob("stores/*/*.sst")
    return any(path.stat().st_size > 1e6 for path in tables)


def main():
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(NODE_COUNT, memory=f"{NODE_COUNT}gb", cores=3, executable=executable) as cluster:
        url = cluster.urls[0]
        injectors = [FaultInjector(cluster, node) for node in cluster.nodes]
        cluster.wait_for_green()
        settings = {"number_of_shards": 1, "number_of_replicas": NODE_COUNT - 1}
        send_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"dynamic": False}}
        )
        cluster.wait_for_green()
        batch_numbers = itertools.count()
        while not all(map(has_table, cluster.nodes)):
            load_documents(url, "listings", create_batch(next(batch_numbers)))
        time.sleep(2)
        log_progress("all stores have a table file")
        # A flush reads only the end of its file, and a write of a new id reads no data block.
        for injector in [] if CONTROL else injectors:
            injector.set_rule(
                FaultInjector.READ,
                FaultInjector.FAIL,
                ".sst",
                errno.EIO,
                count=1,
                offsets=(500_000, 500_512),
            )
        for number in itertools.islice(batch_numbers, 60):
            send_bulk(url, "listings", create_batch(number))
            if sum(injector.get_hit_count() for injector in injectors) > NODE_COUNT // 2:
                break
        for injector in injectors:
            injector.clear_rule()
        hit_counts = [injector.get_hit_count() for injector in injectors]
        log_progress(f"failed reads: {hit_counts}")
        if not CONTROL and sum(hit_counts) <= NODE_COUNT // 2:
            raise RuntimeError("no compaction ran on a majority of the nodes")
        time.sleep(1)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            status = try_request(url, "PUT", "/listings/_doc/later?timeout=2s", {"text": "a"})[0]
            if status in (200, 201):
                log_progress("a write succeeds")
                return None
            time.sleep(0.5)
        for line in Path(cluster.log.name).read_text(errors="replace").splitlines():
            if "has failed and stops" in line or "RocksDBException" in line:
                print(line[:260])
        return (
            f"{OBSERVATION_SECONDS} s after {hit_counts} failed reads, a write has status "
            f"{status}; "
            f"health: {get_health(url)}"
        )


run_reproduction(main)
