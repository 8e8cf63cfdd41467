"""A delay that all nodes share must mark none as slow (R21, L17).

The cluster has three nodes with only the role cluster_manager, and three data nodes. All six are
stopped together for 50 ms of every 100, as by the CPU quota of one host, so none is four times as
late as the median node. All three data nodes are nevertheless marked, and answer /_ready with 503.
--control gives the first three nodes all roles.
"""

import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green
from placement_support import pause_repeatedly, start_cluster

from cluster import CONTROL, run_reproduction

DATA_NODE_NAMES = ["n3", "n4", "n5"]


def main():
    manager_options = [] if CONTROL else ["--roles", "cluster_manager"]
    options_by_name = {name: manager_options for name in ("n0", "n1", "n2")}
    options_by_name.update({name: ["--roles", "data,search"] for name in DATA_NODE_NAMES})
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name)
        call_checked(nodes["n3"].url, "PUT", "/listings", {"settings": {"number_of_shards": 3}})
        wait_for_green(list(nodes.values()))
        with pause_repeatedly(nodes.values(), 0.05, 0.05):
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline:
                statuses = [
                    call_api(nodes[name].url, "GET", "/_ready")[0] for name in DATA_NODE_NAMES
                ]
                if statuses == [503] * len(DATA_NODE_NAMES):
                    problems = get_health(nodes["n3"]).get("problems")
                    return (
                        "every data node answers /_ready with 503, "
                        f"although all nodes have the same pauses: {problems}"
                    )
                time.sleep(0.5)
        return None


run_reproduction(main)
