"""J40 (W3): an alias moved under release 0.1.0, and its former index was deleted. After the
upgrade, the retry of a write to that index is applied again, and overwrites a later edit.

--control keeps the former index.
"""

import os

from operations_support import Deployment, call_api, call_checked, upgrade_by_full_stop
from upgrade_forgets_alias_switch import ACTIONS

from cluster import CONTROL, run_reproduction


def main():
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])
        definition = {"settings": {"number_of_replicas": 0}}
        call_checked(node.url, "PUT", "/listings-1", {**definition, "aliases": {"listings": {}}})
        call_checked(node.url, "PUT", "/listings-2", definition)
        write = node.url, "PUT", "/listings/_doc/L1", {"price": 1}, {"Idempotency-Key": "edit-1"}
        call_checked(*write)
        call_checked(node.url, "POST", "/_aliases", {"actions": ACTIONS})
        call_checked(node.url, "PUT", "/listings/_doc/L1", {"price": 2})
        if not CONTROL:
            call_checked(node.url, "DELETE", "/listings-1")
        upgrade_by_full_stop([node])
        status = call_api(*write)[0]
        if call_checked(node.url, "GET", "/listings/_doc/L1")["_source"] != {"price": 2}:
            return f"the retry got {status}, and overwrote the later edit"
    return None


run_reproduction(main)
