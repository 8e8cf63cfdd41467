"""J40 (W3, H11, O7): an alias switch that was made under 0.1.0 protects no retry after the upgrade.

--control switches the alias after the upgrade.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
)

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True

ACTIONS = [
    {"remove": {"index": "listings-1", "alias": "listings"}},
    {"add": {"index": "listings-2", "alias": "listings"}},
]


def main(key="edit-1"):
    with Deployment() as deployment:
        node = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])[0]
        call_checked(node.url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(node.url, "PUT", "/listings-2", {})
        write = node.url, "PUT", "/listings/_doc/L1", {}, {"Idempotency-Key": key}
        call_checked(*write)
        if not CONTROL:
            call_checked(node.url, "POST", "/_aliases", {"actions": ACTIONS})
        node.stop()
        node.executable = CURRENT_EXECUTABLE
        node.start().wait_for_port()
        wait_until(lambda: call_api(node.url, "GET", "/listings-1/_doc/L1")[0] == 200, 120, "get")
        if CONTROL:
            call_checked(node.url, "POST", "/_aliases", {"actions": ACTIONS})
        status, response = call_api(*write)
        if status < 300 and response["_index"] != "listings-1":
            return f"the retry was applied again in [{response['_index']}]"


if __name__ == "__main__":
    run_reproduction(main)
