"""J9 (R3): a disk from before its cluster grew starts while the other nodes are down, and serves
old data.

--control starts the current disk.
"""

import shutil
import time

from operations_support import Deployment, call_api, call_checked, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def main():
    with Deployment() as deployment:
        (first,) = deployment.form_cluster(1)
        url, old_directory = first.url, deployment.directory / "old"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        first.stop()
        shutil.copytree(first.data_directory, old_directory)
        nodes = [first, *(deployment.add_node(f"n{slot}", slot, {"n0": 0}) for slot in (1, 2))]
        wait_for_green([node.start() for node in nodes])
        wait_until(
            lambda: call_checked(url, "GET", "/_cluster/health")["active_shards"] == 3,
            60,
            "third replica",
        )
        call_checked(url, "PUT", "/listings/_doc/L1", {})
        for node in nodes:
            node.kill()
        if not CONTROL:
            shutil.rmtree(first.data_directory)
            old_directory.rename(first.data_directory)
        first.start().wait_for_port()
        time.sleep(10)
        if call_api(url, "GET", "/listings/_doc/L1")[0] == 404:
            return "an acknowledged write gets 404"


run_reproduction(main)
