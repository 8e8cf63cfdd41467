"""A DELETE that timed out later removes the consumer, or the index, that was created again under
its name (F1, B1, B2).

The links of one node delay their bytes, as TCP does in a partition. A DELETE through that node gets
a 504. The operator repeats it through another node, gets a 200, and creates the consumer and the
index again. The links then recover. With --control, the first DELETEs are left out.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from feed_support import write_documents

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, send_request


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        network = Network(cluster)
        send_checked(
            cluster.urls[0],
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
        )
        send_checked(cluster.urls[0], "PUT", "/_feed/pricing", {"index": "listings"})
        cluster.wait_for_green()
        names = [node["name"] for node in cluster.nodes]
        node_rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
        metadata_leader = names.index(next(row["name"] for row in node_rows if "*" in row.values()))
        coordinator = min({0, 1, 2} - {metadata_leader, names.index(cluster.find_leader()["name"])})
        url = cluster.urls[metadata_leader]

        send_checked(url, "PUT", "/orders", {"settings": {"number_of_shards": 1}})
        delete_paths = ["/_feed/pricing?timeout=10s", "/orders?timeout=10s"]

        start_seconds = time.monotonic()
        network.isolate_nodes([coordinator], Network.BUFFERING)
        if not CONTROL:
            with ThreadPoolExecutor() as threads:
                statuses = threads.map(
                    lambda path: send_request(cluster.urls[coordinator], "DELETE", path)[0],
                    delete_paths,
                )
                print("first DELETEs:", list(statuses))
        print("second DELETEs:", [send_checked(url, "DELETE", path) for path in delete_paths])
        print(
            "PUTs:",
            send_checked(
                url, "PUT", "/_feed/pricing", {"index": "listings", "include_before": True}
            ),
            send_checked(url, "PUT", "/orders", {"settings": {"number_of_shards": 1}}),
        )
        write_documents(url, "listings", range(100), {"price": 1500})
        write_documents(url, "orders", range(100), {"total": 1500})
        lag_event_count = send_checked(url, "GET", "/_feed/pricing")["lag_events"]
        network.open_links()
        partition_seconds = time.monotonic() - start_seconds
        time.sleep(5)

        violations = []
        if send_request(url, "GET", "/_feed/pricing")[0] == 404:
            violations.append(
                f"the new consumer is deleted with {lag_event_count} undelivered events"
            )
        if send_request(url, "GET", "/orders/_doc/0")[0] == 404:
            violations.append("the new index is deleted with 100 saved writes")
        if violations:
            return f"after a partition of {partition_seconds:.0f} s, {' and '.join(violations)}"


run_reproduction(main)
