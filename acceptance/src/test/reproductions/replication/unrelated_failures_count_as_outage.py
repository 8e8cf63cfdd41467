"""The replicas of a single silent node are rebuilt after dead-node-timeout (R12, R19).

n4 has been down for four times dead-node-timeout. It stays a voter of a small index that has a
replica on every node. The metadata leader then dies. Its successor takes both nodes to have fallen
silent together, and leaves the shards of the main index with two voters for outage-timeout
(30 minutes), although a spare node runs. --control kills a metadata voter that does not lead.
"""

import time

from operations_support import Deployment, call_checked, get_health, wait_for_green
from placement_support import find_metadata_leader_name, holds_within, list_replicas, start_cluster

from cluster import CONTROL, run_reproduction

INDEX = "listings"
DEAD_NODE_SECONDS = 5


def is_rebuilt_without(url, name):
    rows = list_replicas(url, INDEX)
    return all(row["state"] == "STARTED" and row["node"] != name for row in rows)


def main():
    options_by_name = {f"n{number}": [] for number in range(3)}
    options_by_name.update({name: ["--roles", "data"] for name in ("n3", "n4")})
    with Deployment() as deployment:
        nodes = start_cluster(
            deployment, options_by_name, ["--dead-node-timeout", f"{DEAD_NODE_SECONDS}s"]
        )
        url = nodes["n3"].url
        call_checked(url, "PUT", f"/{INDEX}", {"settings": {"number_of_shards": 3}})
        call_checked(
            url,
            "PUT",
            "/categories",
            {"settings": {"number_of_shards": 1, "number_of_replicas": 4}},
        )
        wait_for_green(list(nodes.values()))

        nodes["n4"].kill()
        time.sleep(4 * DEAD_NODE_SECONDS)
        if not holds_within(lambda: is_rebuilt_without(url, "n4"), 60):
            raise RuntimeError(f"the replicas of n4 were not rebuilt: {list_replicas(url, INDEX)}")

        leader_name = find_metadata_leader_name(url)
        name = min({"n0", "n1", "n2"} - {leader_name}) if CONTROL else leader_name
        if all(row["node"] != name for row in list_replicas(url, INDEX)):
            raise RuntimeError(f"{name} holds no replica of {INDEX}")
        nodes[name].kill()
        if holds_within(lambda: is_rebuilt_without(url, name), 8 * DEAD_NODE_SECONDS):
            return None
        return (
            f"{8 * DEAD_NODE_SECONDS} s after the death of {name}, its replicas are not rebuilt:"
            f" {get_health(nodes['n3']).get('problems')}"
        )


run_reproduction(main)
