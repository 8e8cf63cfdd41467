"""Counts failed requests around a rollover, a failover, a full restart and an overload.

Three nodes share four cores. Searches arrive at half of the measured saturation rate. Run it from
the repository's root, with PYTHONPATH=acceptance/src/test/reproductions/support.
"""

import time

from limits.paced_load_support import start_loaded_cluster


def run_events(cluster, load):
    load.report_phase("steady", 20)
    cluster.run_task("/listings/_rollover", {})
    load.report_phase("rollover", 20)
    half_rate = load.search_rate
    load.search_rate *= 6
    load.report_phase("overload", 20)
    load.search_rate = half_rate
    load.report_phase("after the overload", 10)
    load.urls = cluster.urls[1:]
    time.sleep(2)
    cluster.kill(cluster.nodes[0])
    load.report_phase("failover", 15)
    for node in cluster.nodes[1:]:
        cluster.kill(node)
    for node in cluster.nodes:
        cluster.restart(node)
    load.urls = cluster.urls
    for window in range(1, 5):
        load.report_phase(f"up to {20 * window} s after a full restart", 20)


with start_loaded_cluster() as cluster_and_load:
    run_events(*cluster_and_load)
