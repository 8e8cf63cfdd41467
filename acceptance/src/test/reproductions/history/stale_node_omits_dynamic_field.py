"""history-6 (H12): a node that is cut off from the metadata leader omits the field that an
acknowledged write has mapped.

--control cuts no link.
"""

import time

from history_support import FaultCluster, try_request

from cluster import CONTROL, Network, run_reproduction, send_checked


def main():
    with FaultCluster(3) as cluster:
        network, url = Network(cluster), cluster.urls[0]
        names = [f"listings-{number}" for number in range(6)]
        for name in names:
            send_checked(url, "PUT", f"/{name}")
        cluster.wait_for_green()
        rows = send_checked(url, "GET", "/_cat/nodes?format=json")
        leader = next(int(row["name"][1:]) for row in rows if row["cluster_manager"] == "*")
        index, third = next(
            (name, position)
            for name in names
            if (position := cluster.nodes.index(cluster.find_shard_leader(name))) != leader
        )
        stale = 3 - leader - third
        if not CONTROL:
            network.set_links([(leader, stale)], network.RESETTING)
        time.sleep(5)
        send_checked(cluster.urls[third], "PUT", f"/{index}/_doc/L1", {"price": 1})
        status, response = try_request(cluster.urls[stale], "GET", f"/{index}/_mapping")
        if status == 200 and "price" not in response[index]["mappings"].get("properties", {}):
            return "GET _mapping omits the dynamic field of an acknowledged write"


run_reproduction(main)
