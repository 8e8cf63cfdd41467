"""core-152 (W13): during an upgrade, a node of 0.3.0 accepts a fraction in an integer that an
upgraded node has inferred, and searches find it truncated.

--control sends the fraction to the upgraded node.
"""

import os

from by_query_support import list_matching_ids
from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked
from upgrade_support import install_release, move_leadership

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["CEDARLINE_0_3_0"])
        for node in nodes[:2]:
            install_release(node, nodes, CURRENT_EXECUTABLE)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings/_doc/1", {"price": 20})
        writer = nodes[0 if CONTROL else 2]
        move_leadership(nodes, "listings", [writer])
        status = call_api(writer.url, "PUT", "/listings/_doc/2", {"price": 19.5})[0]
        install_release(nodes[2], nodes, CURRENT_EXECUTABLE)
        if list_matching_ids(url, "listings", {"term": {"price": 19}}):
            return f"the price 19.5 got {status}, and matches the term 19"
        return None


run_reproduction(main)
