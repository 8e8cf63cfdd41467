"""Retries a bulk of release 0.1.0 that writes one id through an alias and its index."""

import json
import os

from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, wait_for_green

from cluster import CONTROL


def send_bulk(url, second_price):
    lines = [
        {"index": {"_index": "listings", "_id": "L1"}},
        {"price": 1},
        {"index": {"_index": "listings" if CONTROL else "listings-1", "_id": "L1"}},
        {"price": second_price},
    ]
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    items = call_checked(url, "POST", "/_bulk", body, {"Idempotency-Key": "edit-1"})["items"]
    return [(item["index"]["status"], item["index"].get("_seq_no")) for item in items]


def check_retry_after_upgrade(second_price):
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=os.environ["OLD_CEDARLINE"])
        definition = {"settings": {"number_of_replicas": 0}, "aliases": {"listings": {}}}
        call_checked(node.url, "PUT", "/listings-1", definition)
        expected_results = send_bulk(node.url, second_price)
        node.stop()
        node.executable = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
        if node.executable != CURRENT_EXECUTABLE:
            node.options.append("--all-nodes-stopped")
        wait_for_green([node.start().wait_for_port()])
        results = send_bulk(node.url, second_price)
        if results == expected_results:
            return None
        return f"the retry got {results}, expected {expected_results}"
