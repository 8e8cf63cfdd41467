"""feed-30 (F8): many_slices_get_unusable_cursors.py at feature level 3.

--control runs that script's control at the newest level.
"""

from many_slices_get_unusable_cursors import read_slices_during_outages
from operations_support import Deployment
from third_level_support import form_upgraded_cluster

from cluster import run_reproduction


def main():
    with Deployment() as deployment:
        return read_slices_during_outages(form_upgraded_cluster(deployment, 3))


run_reproduction(main)
