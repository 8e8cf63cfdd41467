"""core-264: after a full stop, a search node starts first. Its clock is an hour behind, and is
corrected before the three data nodes start. They all adopt that jump, and delay expiry by an hour.

--control leaves the search node's clock right.
"""

import time

from clock_support import (
    EXPIRY_SETTINGS,
    add_node,
    create_listings,
    form_cluster,
    list_expiry_delays,
    set_clock_offset,
    start_nodes,
)
from operations_support import Deployment, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        nodes = form_cluster(deployment, [0, 0, 0])
        search_node = add_node(deployment, 3, nodes[0].seeds, 0, ["--roles", "search"])
        start_nodes([search_node])
        create_listings(nodes[0].url, EXPIRY_SETTINGS)
        wait_for_green([*nodes, search_node])
        for node in [*nodes, search_node]:
            node.kill()
        set_clock_offset(search_node, 0 if CONTROL else -3600)
        start_nodes([search_node])
        time.sleep(3)
        set_clock_offset(search_node, 0)
        time.sleep(3)
        start_nodes(nodes)
        time.sleep(20)
        delays = list_expiry_delays(nodes[0])
        return f"all clocks are right, but health says {delays}" if delays else None


run_reproduction(main)
