"""operations-141 (L18): four nodes, two of them with the role cluster_manager, are green although
the metadata group has one voter. The stop of that node makes health red and refuses new fields.

--control gives a third node that role.
"""

from operations_support import Deployment, call_api, call_checked, get_health
from placement_support import find_metadata_leader_name, holds_within, start_cluster

from cluster import CONTROL, run_reproduction

NODE_COUNT = 4
MANAGER_COUNT = 3 if CONTROL else 2


def main():
    with Deployment() as deployment:
        roles = ["cluster_manager,data"] * MANAGER_COUNT + ["data"] * (NODE_COUNT - MANAGER_COUNT)
        options = {f"n{slot}": ["--roles", each] for slot, each in enumerate(roles)}
        nodes = start_cluster(deployment, options)
        observer = nodes["n3"]
        call_checked(observer.url, "PUT", "/listings", {"settings": {"number_of_shards": 2}})
        if not holds_within(lambda: get_health(observer)["status"] == "green", 40):
            print(get_health(observer)["problems"])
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
