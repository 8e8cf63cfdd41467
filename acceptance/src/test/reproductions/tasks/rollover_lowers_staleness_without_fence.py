"""metadata-10 (S2, H12, H13): a max_staleness that a completed rollover has lowered does not hold.

An isolated node continues to answer searches under the former bound, and no fence is pending.
--control isolates the node after the rollover. --previous runs the previous release.
"""

import os
import sys
import time

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
SETTING = "index.search.max_staleness"


def main() -> str | None:
    with Cluster(3, memory="3gb", cores=3, executable=EXECUTABLE) as cluster:
        network = Network(cluster)
        settings = {"number_of_shards": 1, "number_of_replicas": 2, SETTING: "10m"}
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": settings})
        cluster.wait_for_green()
        send_checked(cluster.urls[0], "PUT", "/listings/_doc/L1?refresh=true", {"price": 1})
        rows = send_checked(cluster.urls[0], "GET", "/_cat/nodes?format=json")
        shard_leader = cluster.find_leader()
        isolated_index = next(
            int(row["name"][1:])
            for row in rows
            if row["cluster_manager"] != "*" and row["name"] != shard_leader["name"]
        )
        url = shard_leader["url"]
        if not CONTROL:
            network.isolate_nodes([isolated_index], Network.RESETTING)
        task = send_checked(
            url,
            "POST",
            "/listings/_rollover?wait_for_completion=true",
            {"settings": {SETTING: "1s"}},
        )
        print("rollover:", task)
        if "error" in task:
            raise RuntimeError(f"the rollover failed: {task}")
        if not task["completed"] or send_checked(url, "GET", "/_cluster/fences")["pending"]:
            return None
        network.isolate_nodes([isolated_index], Network.RESETTING)
        send_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
        time.sleep(8)
        status, response = send_request(cluster.urls[isolated_index], "GET", "/listings/_search")
        print("search:", status, str(response)[:300])
        if status == 200 and response["hits"]["hits"][0]["_source"]["price"] == 1:
            return (
                "the rollover to 1s is complete and no fence is pending, but a search misses a "
                "write that is 8 s old"
            )
        return None


run_reproduction(main)
