"""metadata-12 (L10): health is green while a voter receives no entries from its shard's leader.

With a long max_staleness that voter stays searchable. Stopping the third node then stops writes.
--control keeps the default max_staleness. --previous runs the previous release.
"""

import os
import sys
import time

from history_support import encode_ndjson

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"


def write_documents(url: str) -> set[int]:
    """Returns the statuses of the failed items."""
    lines = [line for each in range(30) for line in ({"index": {"_id": f"L{each}"}}, {"price": 1})]
    items = send_checked(url, "POST", "/listings/_bulk?timeout=5s", encode_ndjson(lines))["items"]
    return {item["index"]["status"] for item in items} - {200, 201}


def check_green_node_can_stop(cluster: Cluster, network: Network, leader_index: int) -> str | None:
    """Cuts the link between the other two nodes, and stops node leader_index if it is green."""
    url = cluster.urls[leader_index]
    first_index, second_index = {0, 1, 2} - {leader_index}
    network.set_links([(first_index, second_index)], Network.RESETTING)
    for _ in range(15):
        write_documents(url)
        time.sleep(1)
    healths = [send_checked(each, "GET", "/_cluster/health") for each in cluster.urls]
    print([health["status"] for health in healths], healths[leader_index]["problems"])
    if healths[leader_index]["status"] != "green":
        return None
    cluster.kill(cluster.nodes[leader_index])
    if statuses := write_documents(cluster.urls[first_index]):
        return f"health was green 15 s after the cut, but after one stop writes get {statuses}"
    return None


def find_metadata_leader_index(cluster: Cluster) -> int:
    rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
    return next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3, executable=EXECUTABLE) as cluster:
        network = Network(cluster)
        settings = {"number_of_shards": 3, "number_of_replicas": 2}
        if not CONTROL:
            settings["index.search.max_staleness"] = "10m"
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        write_documents(cluster.urls[0])
        return check_green_node_can_stop(cluster, network, find_metadata_leader_index(cluster))


if __name__ == "__main__":
    run_reproduction(main)
