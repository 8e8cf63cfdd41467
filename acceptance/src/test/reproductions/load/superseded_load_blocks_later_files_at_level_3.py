"""clients-173: superseded_load_with_id_column_blocks_later_files.py, on a node of feature level 3,
whose records have no progress.
"""

import os

from superseded_load_with_id_column_blocks_later_files import main

from cluster import Cluster, run_reproduction


def start_previous_node():
    return Cluster(1, memory="1500mb", cores=2, executable=os.environ["CEDARLINE_0_4_0"])


run_reproduction(lambda: main(start_previous_node))
