"""clients-3 (W1): a keyed bulk item without an id is saved at feature level 1, and its retry with
other bytes writes again.

--control saves it at feature level 2.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction, wait_until

ACTION = b'{"index":{"idempotency_key":"edit-1"}}\n'


def main():
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=executable)
        call_checked(node.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(node.url, "POST", "/listings/_bulk", ACTION + b'{"price":1}\n')
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()])
        level_path = "/_cluster/feature_level?level=2"
        wait_until(lambda: call_api(node.url, "PUT", level_path)[0] == 200, 20, "feature level 2")
        call_checked(node.url, "POST", "/listings/_bulk", ACTION + b'{"price": 1}\n')
        call_checked(node.url, "POST", "/listings/_refresh")
        if (count := call_checked(node.url, "GET", "/listings/_count")["count"]) != 1:
            return f"one key made {count} documents"


run_reproduction(main)
