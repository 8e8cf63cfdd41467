"""clients-3 (W1): a keyed bulk item without an id is saved at feature level 1, and its retry with
other bytes writes again.

--control saves it with this build.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def main(key="edit-1"):
    action = b'{"index":{"idempotency_key":"%s"}}\n' % key.encode()
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=executable)
        call_checked(node.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(node.url, "POST", "/listings/_bulk", action + b'{"price":1}\n')
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        wait_for_green([node.start()])
        call_checked(node.url, "POST", "/listings/_bulk", action + b'{"price": 1}\n')
        call_checked(node.url, "POST", "/listings/_refresh")
        if (count := call_checked(node.url, "GET", "/listings/_count")["count"]) != 1:
            return f"one key made {count} documents"


if __name__ == "__main__":
    run_reproduction(main)
