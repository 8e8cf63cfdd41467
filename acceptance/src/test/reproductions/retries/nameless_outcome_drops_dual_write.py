"""L15 (W1, W5): release 0.3.0 saves the first half of a dual write in the alias's write index.
After the upgrade and a switch, the second half through the alias gets a 2xx, but is not applied.

--control sends the first half after the upgrade.
"""

import os

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    upgrade_by_full_stop,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def write_listing(url, name):
    return call_api(url, "PUT", f"/{name}/_doc/L1", {"price": 80}, {"Idempotency-Key": "edit-1"})[0]


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["CEDARLINE_0_3_0"])
        url, settings = node.url, {"number_of_replicas": 0}
        call_checked(url, "PUT", "/listings-1", {"settings": settings, "aliases": {"listings": {}}})
        call_checked(url, "PUT", "/listings-2", {"settings": settings})
        if not CONTROL:
            write_listing(url, "listings-1")
        upgrade_by_full_stop([node])
        wait_for_green([node])
        if CONTROL:
            write_listing(url, "listings-1")
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        call_checked(url, "POST", "/_aliases", {"actions": actions})
        status = write_listing(url, "listings")
        if status < 300 and call_api(url, "GET", "/listings/_doc/L1")[0] == 404:
            return f"the write through the alias got {status}, but its get has status 404"
        return None


run_reproduction(main)
