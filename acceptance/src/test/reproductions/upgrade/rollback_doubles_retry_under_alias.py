"""B2, H11, O8: an alias moves while release 0.4.0 runs at feature level 2. After a complete
rollback, a retry through that alias is written again if its first attempt named the index.

The retry must get the first outcome, or a 422. --control restarts the node with release 0.3.0.
"""

import os

from history_support import create_uuid7
from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked
from restore_support import SOLE_SHARD_SETTINGS
from upgrade_support import install_release, switch_alias

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    previous_executable = os.environ["CEDARLINE_0_3_0"]
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=previous_executable)
        url, aliases = node.url, {"listings": {}, "preview": {}}
        call_checked(
            url, "PUT", "/listings-1", {"settings": SOLE_SHARD_SETTINGS, "aliases": aliases}
        )
        call_checked(url, "PUT", "/listings-2", {"settings": SOLE_SHARD_SETTINGS})
        switch_alias(url, "preview")
        headers, source = {"Idempotency-Key": create_uuid7()}, {"price": 1}
        first = call_checked(url, "PUT", "/listings-1/_doc/L1", source, headers)

        install_release(node, [node], previous_executable if CONTROL else CURRENT_EXECUTABLE)
        switch_alias(url, "listings")
        install_release(node, [node], previous_executable)
        status, retry = call_api(url, "PUT", "/listings/_doc/L1", source, headers)
        print(f"first: {first}\nretry: {status} {retry}")
        if status >= 500:
            raise RuntimeError(f"the retry got {status}")
        if status < 300 and retry["_event_id"] != first["_event_id"]:
            return f"the retry got {status} from [{retry['_index']}], with another event id"
    return None


run_reproduction(main)
