"""core-101 (docs/search-replicas.md#placement): if a shard lacks a voter, and every other data node
holds a search replica of it, "one of those makes way for the voter". The controller removes both.

--control adds a free data node. EXECUTABLE selects another release.
"""

import os
import re
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    wait_for_green,
    write_documents,
)
from placement_support import list_replicas, list_voter_names

from cluster import CONTROL, run_reproduction, wait_until

EXECUTABLE = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
OPTIONS = ["--dead-node-timeout", "5s", "--outage-timeout", "0s"]


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(5, options=OPTIONS, executable=EXECUTABLE)
        url, settings = nodes[0].url, {"number_of_shards": 1, "number_of_search_replicas": 2}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        write_documents(url, "listings", ((f"L{number}", {}) for number in range(2000)))
        wait_for_green(nodes)
        if CONTROL:
            options = [*OPTIONS, "--roles", "data"]
            spare = deployment.add_node("n5", 5, nodes[0].seeds, None, options, EXECUTABLE)
            wait_for_green([*nodes, spare.start().wait_for_port()])
        holders = [row["node"] for row in list_replicas(url, "listings") if row["prirep"] == "s"]
        lost_name = list_voter_names(url, "listings")[-1]
        next(node for node in nodes if node.name == lost_name).kill()
        url = next(node.url for node in nodes if node.is_running())
        wait_until(lambda: lost_name not in list_voter_names(url, "listings"), 60, "a new voter")
        time.sleep(3)
        logs = "".join(node.read_log() for node in nodes)
        removed_names = set(re.findall(r"placement: Remove\[.*member=(n\d)#", logs))
        if removed_names >= set(holders):
            return f"{len(holders)} of {len(holders)} search replicas were removed for 1 voter"
    return None


run_reproduction(main)
