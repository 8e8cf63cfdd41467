"""operations-31 (O7, W13): text that 0.1.0 stored beyond today's analysis limits blocks updates.

--control stores a short text.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction

DEFINITION = {
    "settings": {"number_of_replicas": 0},
    "mappings": {"properties": {"notes": {"type": "text", "analyzer": "keyword"}}},
}


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])
        call_checked(node.url, "PUT", "/listings", DEFINITION)
        source = {"notes": "a" * (10 if CONTROL else 40_000), "price": 1}
        call_checked(node.url, "PUT", "/listings/_doc/L1", source)
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()])
        status = call_api(node.url, "POST", "/listings/_update/L1", {"doc": {"price": 2}})[0]
        if status != 200:
            return f"an update of another field got {status}"
        task = call_checked(node.url, "POST", "/listings/_rollover?wait_for_completion=true", {})
        if task.get("error"):
            return f"a rollover without changes failed: {task['error']}"


run_reproduction(main)
