"""R2, R9: a wiped node joins the cluster of a refused foreign node for good, although all its seeds
belong to its own.

n3 is left over from a former cluster at the same addresses. It is no seed, and the new cluster
refuses it. n2 restarts with an empty disk, before the other two nodes start, as after a power loss.
The control does not start n3.
"""

import shutil
import time

from operations_support import Deployment, call_checked, get_health, wait_for_green

from cluster import CONTROL, run_reproduction


def get_cluster_uuid(node):
    return call_checked(node.url, "GET", "/")["cluster_uuid"]


def main():
    with Deployment() as deployment:
        former_nodes = deployment.form_cluster(4, directory_prefix="former-")
        former_uuid = get_cluster_uuid(former_nodes[0])
        for node in former_nodes:
            node.kill()
        nodes = first, second, wiped = deployment.form_cluster(3)
        call_checked(first.url, "PUT", "/listings/_doc/initial", {"price": 0})
        if not CONTROL:
            former_nodes[3].start().wait_for_port()
        wait_for_green(nodes)

        for node in nodes:
            node.kill()
        shutil.rmtree(wiped.data_directory)
        wiped.start().wait_for_port()
        time.sleep(2)
        for node in (first, second):
            node.start()
        for node in (first, second):
            node.wait_for_port()
        former_nodes[3].kill()
        wiped.kill()
        wiped.start().wait_for_port()
        time.sleep(10)
        if get_cluster_uuid(wiped) == former_uuid:
            return (
                "n2 belongs to the former cluster, also after a restart without n3; health: "
                f"{[get_health(node).get('status') for node in nodes]}"
            )
        wait_for_green(nodes)


run_reproduction(main)
