"""identity-4 (R9): an empty node that is its only seed joins a former cluster that contacts it.

n1 and n2 are left over from a cluster at the same addresses. --control stops them first.
"""

import time

from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        former_nodes = deployment.form_cluster(3, directory_prefix="former-")
        former_uuid = call_checked(former_nodes[0].url, "GET", "/")["cluster_uuid"]
        for former_node in former_nodes if CONTROL else former_nodes[:1]:
            former_node.kill()
        deployment.cluster_uuid = None
        node = deployment.add_node("n0", 0, {"n0": 0}).start().wait_for_port()
        time.sleep(15)
        status = call_api(node.url, "POST", "/_cluster/bootstrap", {})[0]
        if call_api(node.url, "GET", "/")[1].get("cluster_uuid") == former_uuid:
            return f"the new node belongs to the former cluster, and its bootstrap got {status}"


run_reproduction(main)
