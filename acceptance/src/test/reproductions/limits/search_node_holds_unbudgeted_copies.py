"""core-322 (L2), a remainder of core-302: the budget for definitions divides search replicas among
all nodes with the role `search`, which data nodes have by default. Placement uses only the nodes
without `data`, so one search node gets several times the limit, and runs out of heap.

--control gives the data nodes no role `search`, and the index is refused.
"""

import time

from history_support import try_request
from operations_support import Deployment, call_api, wait_for_green, write_documents
from synonym_support import EXECUTABLE, create_definition, create_rules

from cluster import CONTROL, run_reproduction

DATA_NODE_COUNT = 7
OBSERVATION_SECONDS = 40


def wait_for_exit(node):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and node.is_running():
        time.sleep(0.5)
    return not node.is_running()


def main():
    with Deployment() as deployment:
        options = ["--roles", "cluster_manager,data"] if CONTROL else []
        nodes = deployment.form_cluster(DATA_NODE_COUNT, options=options, executable=EXECUTABLE)
        url = nodes[0].url
        search_node = deployment.add_node(
            "s0", 20, nodes[0].seeds, options=["--roles", "search"], executable=EXECUTABLE
        ).start()
        wait_for_green(deployment.servers)
        definition = create_definition(40_000, 64)
        definition["settings"]["number_of_search_replicas"] = 1
        status, response = call_api(url, "PUT", "/listings?timeout=90s", definition, timeout=100)
        print(f"the creation got status {status}: {response}")
        if status == 400:
            return None
        write_documents(url, "listings", ((f"L{n}", {"seller": n}) for n in range(500)))
        time.sleep(15)
        if search_node.is_running():
            body = {"analysis.filter.catalog.synonyms": create_rules(39_999)}
            status, _ = try_request(url, "PUT", "/listings/_settings", body, timeout=30)
            print(f"the update got status {status}")
        has_exited = wait_for_exit(search_node)
        print("stopped nodes:", [node.name for node in deployment.servers if not node.is_running()])
        if not has_exited:
            return None
        if "OutOfMemoryError" not in search_node.read_log():
            raise RuntimeError("the search node has exited without an OutOfMemoryError")
        return "the search node ran out of heap"


run_reproduction(main)
