"""J10 (W12): release 0.4.0 deletes a document with external version 9. A day after the upgrade and
the raise to level 4, a write with version 8 creates it again.

The node's clocks run 800 times as fast. --control deletes after the raise.
"""

import os

from external_version_support import PATH, build_clock_shim, repeat_stale_write
from operations_support import Deployment, call_checked, upgrade_by_full_stop, wait_for_green

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["CEDARLINE_0_4_0"])
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        call_checked(node.url, "PUT", "/listings", {"settings": settings})
        call_checked(node.url, "PUT", f"{PATH}8", {"price": 1})
        if not CONTROL:
            call_checked(node.url, "DELETE", f"{PATH}9")
        upgrade_by_full_stop([node])
        wait_for_green([node])
        call_checked(node.url, "PUT", "/_cluster/feature_level?level=4")
        if CONTROL:
            call_checked(node.url, "DELETE", f"{PATH}9")
        node.stop()
        node.options += ["--heartbeat-interval", "1s"]
        os.environ["LD_PRELOAD"] = str(build_clock_shim(deployment.directory))
        return repeat_stale_write(node.start().url, 36)


run_reproduction(main)
