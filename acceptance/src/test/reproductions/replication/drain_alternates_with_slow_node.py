"""A drain completes, or says why it waits (R13, R21).

An index without replicas is on the data nodes n3 and n4. n3 is drained while n4 is marked as slow.
The drain transfers each leadership to n4 in order to remove n3, and the slow mark transfers it back
before the removal. The two alternate for as long as the mark lasts, and the drain's status names no
problem. --control does not slow n4 down.
"""

import contextlib

from operations_support import Deployment, call_api, call_checked, wait_for_green
from placement_support import holds_within, pause_repeatedly, start_cluster

from cluster import CONTROL, run_reproduction, wait_until

DRAIN_SECONDS = 40


def main():
    options_by_name = {name: ["--roles", "cluster_manager"] for name in ("n0", "n1", "n2")}
    options_by_name.update({name: ["--roles", "data"] for name in ("n3", "n4")})
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name)
        url, slow_node = nodes["n0"].url, nodes["n4"]
        settings = {"number_of_shards": 2, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        wait_for_green(list(nodes.values()))

        def get_status():
            return call_checked(url, "GET", "/_nodes/n3/_drain")

        with contextlib.nullcontext() if CONTROL else pause_repeatedly([slow_node], 0.05, 0.05):
            if not CONTROL:
                wait_until(
                    lambda: call_api(slow_node.url, "GET", "/_ready")[0] == 503, 60, "slow mark"
                )
            call_checked(url, "POST", "/_nodes/n3/_drain")
            holds_within(lambda: get_status()["completed"], DRAIN_SECONDS)
            status = get_status()
        if status["completed"] or status.get("problem"):
            return None
        count = sum(node.read_log().count("TransferLeadership") for node in nodes.values())
        return f"after {DRAIN_SECONDS} s and {count} leadership transfers, the drain is at {status}"


run_reproduction(main)
