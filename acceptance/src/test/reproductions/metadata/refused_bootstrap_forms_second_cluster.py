"""R9: three nodes get a bootstrap at once, and the `seeds` of the first name only itself. The
bootstrap of the others gets 503, but forms a second cluster. Its repetition gets 200, and both
clusters acknowledge the creation of the same document.

--control sends the bootstraps one after another.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from operations_support import Deployment, call_api

from cluster import CONTROL, run_reproduction

ATTEMPT_COUNT = 3


def send_bootstrap(node, delay_seconds=0):
    time.sleep(delay_seconds)
    return call_api(node.url, "POST", "/_cluster/bootstrap", {})[0]


def run_attempt(delay_seconds):
    with Deployment() as deployment:
        seeds = {"n0": 0, "n1": 1, "n2": 2}
        nodes = [
            deployment.add_node(name, slot, seeds if slot else {"n0": 0}).start()
            for name, slot in seeds.items()
        ]
        for node in nodes:
            node.wait_for_port()
        time.sleep(3)
        with ThreadPoolExecutor(1 if CONTROL else 3) as executor:
            first_statuses = list(executor.map(send_bootstrap, nodes, [delay_seconds, 0, 0]))
        time.sleep(4)
        second_statuses = [send_bootstrap(node) for node in nodes]
        uuids = {call_api(node.url, "GET", "/")[1]["cluster_uuid"] for node in nodes} - {"_na_"}
        write_statuses = [
            call_api(node.url, "PUT", "/listings/_create/L1", {"node": node.name})[0]
            for node in nodes
        ]
        summary = (
            f"bootstraps get {first_statuses} and then {second_statuses}; {len(uuids)} clusters"
            f" exist; creations of one id get {write_statuses}"
        )
        print(summary)
        return summary if write_statuses.count(201) > 1 else None


def main():
    return next(filter(None, (run_attempt(0.02 * n) for n in range(ATTEMPT_COUNT))), None)


run_reproduction(main)
