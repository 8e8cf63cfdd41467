"""core-283 (L2, B1): after a reshard and a raise of number_of_replicas, an update of the synonyms
that is not longer passes the budget for definitions, and stops nodes with an OutOfMemoryError.

--control leaves number_of_replicas at 0. EXECUTABLE selects another release.
"""

import time

from history_support import try_request
from operations_support import Deployment, call_api, call_checked, wait_for_green, write_documents
from synonym_support import EXECUTABLE, create_definition, create_rules

from cluster import CONTROL, run_reproduction, wait_for_task

OBSERVATION_SECONDS = 25


def count_exited_nodes(nodes):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and any(node.is_running() for node in nodes):
        time.sleep(0.5)
    return sum(not node.is_running() for node in nodes)


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=EXECUTABLE)
        url = nodes[0].url
        call_checked(url, "PUT", "/listings?timeout=90s", create_definition(40_000, 24))
        write_documents(url, "listings", ((f"L{each}", {"seller": each}) for each in range(500)))
        reshard = call_checked(url, "POST", "/listings/_reshard", {"number_of_shards": 48})
        wait_for_task(url, reshard["task"])
        if not CONTROL:
            status, _ = call_api(url, "PUT", "/listings/_settings", {"number_of_replicas": 2})
            if status == 400:
                return None
            time.sleep(3)
        wait_for_green(nodes)
        body = {"analysis.filter.catalog.synonyms": create_rules(39_999)}
        status, _ = try_request(url, "PUT", "/listings/_settings", body, timeout=10)
        print(f"the update got status {status}")
        exited_count = count_exited_nodes(nodes)
        if not exited_count:
            return None
        if not any("OutOfMemoryError" in node.read_log() for node in nodes):
            raise RuntimeError("a node has exited without an OutOfMemoryError")
        for node in nodes:
            node.kill()
            node.start()
        return (
            f"{exited_count} of 3 nodes exited with an OutOfMemoryError,"
            f" and {count_exited_nodes(nodes)} after a restart of all"
        )


run_reproduction(main)
