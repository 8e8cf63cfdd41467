"""R9, R2: a wiped node joins another cluster through a node that has the name, but not the address,
of a seed.

A former cluster's n1 is left running. The new cluster has the same names, and reuses only the
address of n2. The new cluster stops, and n2 starts first, with an empty disk. --control stops the
former n1.
"""

import shutil
import time

from operations_support import Deployment, call_api, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction, wait_until


def get_cluster_uuid(node):
    return call_api(node.url, "GET", "/")[1].get("cluster_uuid")


def main():
    with Deployment() as deployment:
        former_nodes = deployment.form_cluster(3, directory_prefix="former-")
        former_uuid = get_cluster_uuid(former_nodes[0])
        for node in former_nodes:
            node.kill()
        deployment.cluster_uuid = None
        seeds = {"n0": 4, "n1": 5, "n2": 2}
        nodes = [deployment.add_node(name, slot, seeds).start() for name, slot in seeds.items()]
        deployment.bootstrap_cluster(nodes)
        call_checked(nodes[0].url, "PUT", "/listings/_doc/saved", {"price": 1})
        if not CONTROL:
            former_nodes[1].start().wait_for_port()
        wait_for_green(nodes)
        for node in nodes:
            node.kill()
        shutil.rmtree(nodes[2].data_directory)
        nodes[2].start().wait_for_port()
        time.sleep(5)
        for node in [node.start() for node in nodes[:2]]:
            node.wait_for_port()
        wait_until(
            lambda: get_cluster_uuid(nodes[2]) in (former_uuid, get_cluster_uuid(nodes[0])),
            30,
            "join of n2",
        )
        if get_cluster_uuid(nodes[2]) == former_uuid:
            time.sleep(5)
            return (
                f"n2 belongs to the former cluster {get_cluster_uuid(nodes[2])}, its seeds to "
                f"{get_cluster_uuid(nodes[0])}; health at n0 is {get_health(nodes[0])['status']}"
            )


run_reproduction(main)
