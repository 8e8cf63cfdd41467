"""J13 (B1, X10): after a fence override, an isolated shard acknowledges writes that are lost.

--control isolates no node.
"""

from leads_support import send_bulk

from cluster import (
    CONTROL,
    Cluster,
    Network,
    find_metadata_leader_index,
    run_reproduction,
    send_checked,
    send_request,
)


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)
        leader = find_metadata_leader_index(cluster)
        url, other = cluster.urls[leader], (leader + 1) % 3
        settings = {"number_of_shards": 3, "number_of_replicas": 0}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        if not CONTROL:
            network.isolate_nodes([other], Network.RESETTING)
        if not send_checked(url, "DELETE", "/listings?timeout=5s")["acknowledged"]:
            send_checked(url, "DELETE", "/_cluster/fences/listings?accept_data_loss=true")
        lines = [line for number in range(30) for line in ({"index": {"_id": f"L{number}"}}, {})]
        results = send_bulk(cluster.urls[other], "/listings/_bulk?timeout=3s", lines)
        network.open_links()
        cluster.wait_for_green()
        lost_count = sum(
            send_request(url, "GET", f"/listings/_doc/{result['_id']}")[0] == 404
            for result in results
            if result["status"] < 300
        )
        if lost_count:
            return f"{lost_count} writes to the deleted index were acknowledged, and are lost"


run_reproduction(main)
