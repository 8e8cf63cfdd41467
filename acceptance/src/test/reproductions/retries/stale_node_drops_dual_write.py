"""retries-12 (W1, W3, H11): a node that has missed an alias switch answers a dual write with the
former index's outcome, and does not apply it. Its retry then overwrites a later edit.

One fsync of that node's cluster state takes 12 s. After the switch is acknowledged, a client sends
an edit to the former index and then through the alias, under one key. --partition isolates the node
instead, and restores its link to the shard's leader first. --control has no fault. --distinct-keys
uses a key for each name.
"""

import sys
import time

from core_support import FaultInjector
from history_support import create_uuid7, is_ambiguous

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, send_request

USES_PARTITION = "--partition" in sys.argv
SYNC_DELAY_MILLIS = 12000


def find_metadata_leader_index(url: str) -> int:
    rows = send_checked(url, "GET", "/_cat/nodes?format=json")
    return next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)
        injectors = [FaultInjector(cluster, node) for node in cluster.nodes if not USES_PARTITION]
        cluster.wait_for_green()
        url, settings = cluster.urls[0], {"number_of_shards": 1, "number_of_replicas": 2}
        for number in range(5):
            send_checked(url, "PUT", f"/v{number}", {"settings": settings})
            send_checked(url, "PUT", f"/v{number}/_doc/L1", {"price": 0})
        cluster.wait_for_green()
        leader_index = find_metadata_leader_index(url)
        rows = send_checked(url, "GET", "/_cat/shards?format=json")
        leader_rows = [row for row in rows if row["prirep"] == "p"]
        former = next(row for row in leader_rows if row["node"] != f"n{leader_index}")
        current = next(row for row in leader_rows if row["node"] == f"n{leader_index}")
        [stale_index] = {0, 1, 2} - {leader_index, int(former["node"][1:])}
        url, stale_url = cluster.urls[leader_index], cluster.urls[stale_index]
        send_checked(url, "PUT", f"/{former['index']}/_alias/listings")
        if USES_PARTITION and not CONTROL:
            network.isolate_nodes([stale_index], Network.BUFFERING)
        elif not CONTROL:
            injectors[stale_index].set_rule(
                FaultInjector.SYNC, FaultInjector.DELAY, "cluster-state", SYNC_DELAY_MILLIS, count=1
            )
        start_seconds = time.monotonic()
        actions = [
            {"remove": {"index": former["index"], "alias": "listings"}},
            {"add": {"index": current["index"], "alias": "listings"}},
        ]
        if not send_checked(url, "POST", "/_aliases", {"actions": actions})["acknowledged"]:
            raise RuntimeError("the switch is not acknowledged")
        print(f"the switch took {time.monotonic() - start_seconds:.1f} s")
        headers = {"Idempotency-Key": create_uuid7()}
        send_request(url, "PUT", f"/{former['index']}/_doc/L1", {"price": 1}, headers)
        if "--distinct-keys" in sys.argv:
            headers = {"Idempotency-Key": create_uuid7()}
        network.set_links([(stale_index, int(former["node"][1:]))], Network.OPEN)
        first = send_request(stale_url, "PUT", "/listings/_doc/L1", {"price": 1}, headers, 60)
        network.open_links()
        print(f"the write got {first[0]} after {time.monotonic() - start_seconds:.1f} s")
        if first[0] >= 500:
            return None
        first_price = send_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
        retry = send_request(url, "PUT", "/listings/_doc/L1", {"price": 1}, headers)
        last_price = send_checked(url, "GET", "/listings/_doc/L1")["_source"]["price"]
        if (first_price, last_price) != (0 if is_ambiguous(first) else 1, 2) or retry != first:
            return (
                f"price 1 got {first[0]} from {first[1].get('_index')}, and a get returns"
                f" {first_price}; after price 2, its retry got {retry[0]} from"
                f" {retry[1].get('_index')}, and a get returns {last_price}"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
