"""operations-141 (L18): four nodes, two of them with the role cluster_manager, are green although
the metadata group has one voter. The stop of that node makes health red and refuses new fields.

--control gives a third node that role.
"""

from operations_support import Deployment, call_api, call_checked, get_health
from placement_support import find_metadata_leader_name, holds_within, start_cluster

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True
NODE_COUNT = 4
MANAGER_COUNT = 3 if CONTROL else 2


def main():
    with Deployment() as deployment:
        nodes = start_cluster(deployment, {f"n{slot}": [] for slot in range(MANAGER_COUNT)})
        for slot in range(MANAGER_COUNT, NODE_COUNT):
            options = ["--roles", "data"]
            node = deployment.add_node(f"n{slot}", slot, nodes["n0"].seeds, options=options)
            nodes[f"n{slot}"] = node.start().wait_for_port()
        observer = nodes["n3"]
        wait_until(lambda: get_health(observer).get("number_of_nodes") == NODE_COUNT, 60, "nodes")
        call_checked(observer.url, "PUT", "/listings", {"settings": {"number_of_shards": 2}})

        def has_settled():
            health = get_health(observer)
            return health["status"] == "green" or "give a third node" in str(health["problems"])

        wait_until(has_settled, 60, "green health, or the missing role")
        if get_health(observer)["status"] != "green":
            return None
        name = find_metadata_leader_name(observer.url)
        nodes[name].stop()
        if holds_within(lambda: get_health(observer)["status"] != "red", 15):
            return None
        status = call_api(observer.url, "PUT", "/listings/_doc/L1?timeout=5s", {"price": 1})[0]
        return (
            f"health was green, but after the stop of {name} it is red, and a write with a new "
            f"field gets {status}: {get_health(observer)['problems']}"
        )


run_reproduction(main)
