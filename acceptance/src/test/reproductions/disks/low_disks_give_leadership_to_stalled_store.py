"""cluster-16 (L6, L7, S1): while all disks are low, the balancer gives leaderships to a node that
cannot apply entries, and that node cannot hand them back. Gets and searches fail.

The flushes of n2's document stores hang, so n2 hands over its leaderships. Then every disk drops to
300 MiB usable. --control leaves 900 MiB. CEDARLINE selects the executable. Needs unshare and cc.
"""

import os
import time

from core_support import (
    FaultInjector,
    SmallDisks,
    enter_mount_namespace,
    generate_text,
    get_health,
    load_documents,
    log_progress,
    try_request,
)

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

DOCUMENT_IDS = [f"L{number}" for number in range(40)]


def count_leaders(url: str) -> dict[str, int]:
    rows = send_checked(url, "GET", "/_cat/nodes?format=json")
    return {row["name"]: int(row["leaders"]) for row in rows}


def check_reads(url: str) -> str | None:
    path = "/listings/_mget?timeout=3s&_source=false"
    documents = try_request(url, "POST", path, {"ids": DOCUMENT_IDS})[1].get("docs", [])
    found_count = sum(document.get("found", False) for document in documents)
    status = try_request(url, "POST", "/listings/_search?timeout=3s", {"size": 0})[0]
    result = f"{found_count} of 40 gets succeed; a search gets {status}; {count_leaders(url)}"
    log_progress(result)
    return None if found_count == len(DOCUMENT_IDS) and status == 200 else result


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with (
        Cluster(3, memory="3gb", executable=executable) as cluster,
        SmallDisks(cluster, cluster.nodes, 4096) as disks,
    ):
        url = cluster.urls[0]
        injector = FaultInjector(cluster, cluster.nodes[2])
        cluster.wait_for_green()
        definition = {"settings": {"number_of_shards": 3}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", definition)
        cluster.wait_for_green()
        wait_until(lambda: count_leaders(url)["n2"], 120, "leader on n2")
        injector.set_rule(FaultInjector.SYNC, FaultInjector.BLOCK, ".sst")
        for _ in range(200):
            load_documents(
                url, "listings", [(each, {"t": generate_text(50_000)}) for each in DOCUMENT_IDS]
            )
            time.sleep(0.3)  # A successor may lag by at most 1,000 entries.
            if not count_leaders(url)["n2"]:
                break
        else:
            raise RuntimeError("n2 still leads a shard")
        time.sleep(8)
        if failure := check_reads(url):
            raise RuntimeError(f"before the disks are low, {failure}")
        for _ in range(5):
            # A low disk trims the logs, which frees space again.
            for node in reversed(cluster.nodes):
                disks.set_usable_space(node, 900 if CONTROL else 300)
            time.sleep(2)
            failure = check_reads(url)
        health = get_health(url)
        injector.clear_rule()
        return f"{failure}; health: {health}" if failure else None


enter_mount_namespace()
run_reproduction(main)
