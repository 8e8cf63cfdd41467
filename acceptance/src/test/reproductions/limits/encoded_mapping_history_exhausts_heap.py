"""core-282 (L2): mapping updates still exhaust the heap of a node whose index has large search
synonyms, because each replica's encoded state repeats the settings for every period.

--control uses "dynamic": "strict", which leaves no history. EXECUTABLE selects another release.
"""

import os
import time

from history_support import try_request
from operations_support import Deployment, call_checked, wait_for_green
from synonym_support import EXECUTABLE, create_definition

from cluster import CONTROL, run_reproduction

SHARD_COUNT = int(os.environ.get("SHARD_COUNT", 1))
RULE_COUNT = int(os.environ.get("RULE_COUNT", 120_000))
CHANGE_COUNT = 40


def change_mapping(url, number):
    """Returns the statuses of a bulk that reaches every shard, and of a mapping update."""
    bulk = "".join(f'{{"index":{{"_id":"L{each}"}}}}\n{{"seller":1}}\n' for each in range(50))
    mappings = {"properties": {f"attribute{number}": {"type": "keyword"}}}
    return [
        try_request(url, "POST", "/listings/_bulk", bulk.encode(), timeout=60)[0],
        try_request(url, "PUT", "/listings/_mapping", mappings, timeout=60)[0],
    ]


def is_green_after_restart(node):
    node.kill()
    try:
        wait_for_green([node.start()], 40)
    except TimeoutError:
        return False
    return node.is_running()


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        definition = create_definition(RULE_COUNT, SHARD_COUNT, "strict" if CONTROL else False)
        call_checked(node.url, "PUT", "/listings", definition)
        for number in range(1, CHANGE_COUNT + 1):
            statuses = change_mapping(node.url, number)
            if statuses != [200, 200] or number % 5 == 0:
                print(f"change {number}: {statuses}")
            if min(statuses) < 0:
                time.sleep(10)  # The process closes its port before it exits.
            if not node.is_running():
                if "OutOfMemoryError" not in node.read_log():
                    raise RuntimeError(f"the node exited otherwise: {node.read_log()[-500:]}")
                outcome = "green" if is_green_after_restart(node) else "not green"
                return (
                    f"OutOfMemoryError at change {number}; {outcome} after a restart,"
                    f" running={node.is_running()}"
                )
    return None


run_reproduction(main)
