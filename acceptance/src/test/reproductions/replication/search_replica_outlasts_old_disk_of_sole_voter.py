"""If a shard's only voter returns with an old disk, its search replicas are copied again (R2, R15,
and "Writes" in docs/search-replicas.md).

The disk of the sole voter is saved. After 300 further writes, the index gets a search replica. The
voter then returns with the saved disk, which the operator trusts. The search replica must be copied
again, and searches must agree with the voter. --control adds the search
replica before the disk is saved.
"""

import shutil
import subprocess
import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    get_health,
    trust_copied_disk,
    wait_for_green,
)
from placement_support import list_replicas, start_cluster

from cluster import CONTROL, run_reproduction, wait_until

RECOVERY_SECONDS = 85  # Placement waits 60 s before it replaces a failed search replica.


def write_listings(url):
    for number in range(1, 301):
        call_checked(url, "PUT", f"/listings/_doc/L{number}", {"price": number})


def recovers_within(url, document_count, timeout_seconds):
    def has_recovered():
        rows = [
            (row["prirep"], row["state"], row["docs"]) for row in list_replicas(url, "listings")
        ]
        count = call_api(url, "GET", "/listings/_count")[1].get("count")
        return ("s", "STARTED", str(document_count)) in rows and count == document_count

    try:
        return wait_until(has_recovered, timeout_seconds, "started search replica")
    except TimeoutError:
        return False


def main():
    roles_by_name = {"m0": "cluster_manager", "d0": "data", "s0": "search"}
    options_by_name = {name: ["--roles", roles] for name, roles in roles_by_name.items()}
    with Deployment() as deployment:
        nodes = start_cluster(deployment, options_by_name, ["--dead-node-timeout", "10s"], 1)
        url, voter = nodes["m0"].url, nodes["d0"]

        def add_search_replica():
            call_checked(url, "PUT", "/listings/_settings", {"number_of_search_replicas": 1})
            time.sleep(2)
            wait_for_green(list(nodes.values()))

        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/listings/_doc/L0", {"price": 0})
        if CONTROL:
            add_search_replica()
        voter.stop()
        saved = deployment.directory / "saved"
        subprocess.run(["cp", "-a", "--sparse=always", voter.data_directory, saved], check=True)
        voter.start().wait_for_port()
        wait_for_green(list(nodes.values()))
        write_listings(url)
        if not CONTROL:
            add_search_replica()

        voter.stop()
        shutil.rmtree(voter.data_directory)
        saved.rename(voter.data_directory)
        voter.start().wait_for_port()
        time.sleep(3)
        print(f"trust-disk got {trust_copied_disk(voter)}")
        call_checked(url, "PUT", "/listings/_doc/L1000?timeout=30s&refresh=true", {"price": 1})
        if recovers_within(url, 2, RECOVERY_SECONDS):
            return None
        health = get_health(nodes["m0"])
        write_listings(url)
        return (
            f"{RECOVERY_SECONDS} s after trust-disk, health is {health['status']}:"
            f" {health.get('problems')}; recovered after 300 further writes:"
            f" {recovers_within(url, 302, 15)}"
        )


run_reproduction(main)
