"""A refused POST /_aliases whose error text exceeds 20,000,000 characters fails every metadata
replica (R15, L3, L4).

The request must reach the metadata leader directly. The control uses names of 1,000 characters.
"""

import time

from limits_support import log_request, print_log_matches, restart_all_nodes, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

NAME_LENGTH = 1_000 if CONTROL else 7_000_000


def find_metadata_leader_url(cluster):
    rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
    leader_names = [row["name"] for row in rows if "*" in row.values()]
    return next((node["url"] for node in cluster.nodes if node["name"] in leader_names), None)


def main():
    with Cluster(3, memory="4gb") as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings/_doc/1", {"title": "lamp"})
        body = {
            "actions": [
                {"remove": {"index": "listings", "alias": letter * NAME_LENGTH}} for letter in "abc"
            ]
        }
        for _ in range(8):
            _, response = log_request(
                wait_until(lambda: find_metadata_leader_url(cluster), 30, "metadata leader"),
                "POST",
                "/_aliases?timeout=10s",
                body,
            )
            if "invalid Submission" not in str(response):
                break
        if log_request(url, "PUT", "/before-restart?timeout=20s")[0] == 200:
            return None
        print_log_matches(
            cluster, r"ERROR|Caused by|Terminating", max_count=3, context_line_count=0
        )
        restart_all_nodes(cluster)
        wait_until(lambda: try_request(url, "GET", "/")[0], 60, "response after the restart")
        time.sleep(10)
        status, _ = log_request(url, "PUT", "/after-restart?timeout=20s")
        health = try_request(url, "GET", "/_cluster/health")[1]
        return (
            f"no index can be created; after a restart of all nodes: status {status}, problems "
            f"{health.get('problems')}"
        )


run_reproduction(main)
