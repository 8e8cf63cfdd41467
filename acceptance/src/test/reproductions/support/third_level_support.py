"""Runs this build at feature level 3, as between an upgrade from release 0.4.0 and the raise."""

import os

from operations_support import upgrade_by_full_stop

from cluster import CONTROL


def form_upgraded_cluster(deployment, node_count, **options):
    """Returns the nodes. With --control, they form a new cluster at the newest level instead."""
    if CONTROL:
        return deployment.form_cluster(node_count, **options)
    nodes = deployment.form_cluster(node_count, executable=os.environ["CEDARLINE_0_4_0"], **options)
    upgrade_by_full_stop(nodes)
    return nodes
