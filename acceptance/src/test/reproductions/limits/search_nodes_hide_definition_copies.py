"""core-302 (L2): search nodes count as holders of an index without search replicas, so the budget
for definitions admits four times its limit on the data node, and an update of synonyms stops it.

--control starts no search node. EXECUTABLE selects another release.
"""

import time

from history_support import try_request
from operations_support import Deployment, call_api, wait_for_green, write_documents
from synonym_support import EXECUTABLE, create_definition, create_rules

from cluster import CONTROL, run_reproduction

OBSERVATION_SECONDS = 30


def wait_for_exit(node):
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline and node.is_running():
        time.sleep(0.5)
    return not node.is_running()


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        for slot in () if CONTROL else (1, 2, 3):
            deployment.add_node(
                f"s{slot}", slot, {"n0": 0}, options=["--roles", "search"], executable=EXECUTABLE
            ).start()
        wait_for_green(deployment.servers)
        definition = create_definition(40_000, 64)
        if call_api(node.url, "PUT", "/listings?timeout=90s", definition, timeout=100)[0] == 400:
            return None
        write_documents(node.url, "listings", ((f"L{n}", {"seller": n}) for n in range(500)))
        body = {"analysis.filter.catalog.synonyms": create_rules(39_999)}
        status, _ = try_request(node.url, "PUT", "/listings/_settings", body, timeout=10)
        print(f"the update got status {status}")
        if not wait_for_exit(node):
            return None
        if "OutOfMemoryError" not in node.read_log():
            raise RuntimeError("the node has exited without an OutOfMemoryError")
        node.kill()
        node.start()
        return f"the data node ran out of heap; it exited after a restart: {wait_for_exit(node)}"


run_reproduction(main)
