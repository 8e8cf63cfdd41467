"""H3, S1: one cut link, between the metadata leader and a shard's leader, stalls tasks and requests
for as long as it lasts.

Every group has a leader and a majority, and the third node serves all shards. --control cuts no
link.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, Network, run_reproduction, send_checked

TIMEOUT_SECONDS = 80  # Above dead-node-timeout.


def main():
    with FaultCluster(3) as cluster:
        network, failures = Network(cluster), []
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_shards": 6}})
        cluster.wait_for_green()
        rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
        leader, other, third = [
            int(row["name"][1:])
            for row in sorted(
                rows, key=lambda row: (row["cluster_manager"] != "*", -int(row["leaders"]))
            )
        ]
        url = cluster.urls[third]
        if not CONTROL:
            network.set_links([(leader, other)], network.RESETTING)
        time.sleep(5)
        task = send_checked(
            url,
            "POST",
            f"/listings/_rollover?wait_for_completion=true&timeout={TIMEOUT_SECONDS}s",
            {},
        )
        ids = [str(number) for number in range(60)]
        for document_id in ids:
            send_checked(url, "PUT", f"/listings/_doc/{document_id}", {})
        if not task["completed"]:
            failures.append(f"the rollover is at {task['progress']} after {TIMEOUT_SECONDS} s")
        for index in (leader, other):
            documents = try_request(
                cluster.urls[index], "POST", "/listings/_mget?timeout=5s", {"ids": ids}
            )[1]["docs"]
            if error_count := sum("error" in document for document in documents):
                failures.append(f"{error_count} of 60 gets fail on n{index}")
        return "; ".join(failures) or None


run_reproduction(main)
