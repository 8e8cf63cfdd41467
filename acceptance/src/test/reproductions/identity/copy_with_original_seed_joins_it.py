"""operations-27 (B1, R9): a copied node has the original's nodes in its `seeds`. While its own
original is stopped, it joins them, and its test write is committed there.

--control names only addresses of the copy in `seeds`.
"""

import shutil

from operations_support import Deployment, call_api, call_checked, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until

PATH = "/listings/_doc/test"


def main():
    with Deployment() as deployment:
        *peers, original = nodes = deployment.form_cluster(3)
        call_checked(original.url, "PUT", "/listings", {})
        wait_for_green(nodes)
        original.stop()
        seeds = {peer.name: peer.slot + (10 if CONTROL else 0) for peer in peers}
        slot = original.slot + 10
        copy = deployment.add_node(original.name, slot, {**seeds, original.name: slot}, "copy")
        shutil.copytree(original.data_directory, copy.data_directory)
        copy.runtime_directory = f"{deployment.runtime_directory}/copy"
        copy.start().wait_for_port()
        try:
            wait_until(
                lambda: call_api(copy.url, "PUT", f"{PATH}?timeout=1s", {})[0] < 300, 20, "write"
            )
        except TimeoutError:
            return None
        if call_api(peers[0].url, "GET", PATH)[0] == 200:
            return "a write to the copy is present in the original"
        return None


run_reproduction(main)
