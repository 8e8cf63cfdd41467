"""core-32 (W14): stream_of_new_fields_starves_nodes.py after an upgrade from release 0.4.0, before
the feature level is raised.
"""

import os

from operations_support import Deployment, upgrade_by_full_stop, wait_for_green
from stream_of_new_fields_starves_nodes import stream_fields

from cluster import run_reproduction


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=os.environ["CEDARLINE_0_4_0"])
        upgrade_by_full_stop(nodes)
        wait_for_green(nodes)
        return stream_fields(nodes[0].url)


run_reproduction(main)
