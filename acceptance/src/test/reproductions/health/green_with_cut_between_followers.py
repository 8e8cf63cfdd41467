"""metadata-12 (L10): at feature level 1, the leader of all groups reports green while the link
between its followers is cut. Stopping it then stops writes.

The upgrade now migrates the cluster to level 2. --control forms it with this build.
"""

import os

from green_with_voter_cut_from_leader import check_green_node_can_stop, find_metadata_leader_index
from operations_support import CURRENT_EXECUTABLE, SERVER_JAVA_OPTIONS

from cluster import CONTROL, Cluster, Network, run_reproduction, send_checked, wait_until


def main() -> str | None:
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    with Cluster(3, memory="3gb", cores=3, executable=executable) as cluster:
        launcher = ["env", f"CEDARLINE_JAVA_OPTS={SERVER_JAVA_OPTIONS}", CURRENT_EXECUTABLE]
        for node in cluster.nodes:
            node["command"][: node["command"].index("node")] = launcher
            node["command"].append("--all-nodes-stopped")
        network, url = Network(cluster), cluster.urls[0]
        names = {f"listings-{number}" for number in range(6)}
        for name in names:
            send_checked(url, "PUT", f"/{name}", {"settings": {"number_of_shards": 1}})
        cluster.wait_for_green()
        leader_index = find_metadata_leader_index(cluster)

        def list_led_indices() -> list[str]:
            return [
                row["index"]
                for row in send_checked(url, "GET", "/_cat/shards?format=json")
                if row["prirep"] == "p" and row["node"] == f"n{leader_index}"
            ]

        led_index = wait_until(list_led_indices, 60, "shard that the metadata leader leads")[0]
        for name in names - {led_index}:
            send_checked(url, "DELETE", f"/{name}")
        send_checked(url, "PUT", f"/{led_index}/_alias/listings")
        return check_green_node_can_stop(cluster, network, leader_index)


run_reproduction(main)
