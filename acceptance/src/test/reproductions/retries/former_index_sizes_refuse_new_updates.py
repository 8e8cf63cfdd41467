"""New keyed updates of small documents get 429 because the alias's former index has large ones
(L1).

The key lookup reserves the sizes of the former index's documents, although a new key returns none
of them, and the request keeps that reservation until it ends. Three clients send bulks of 6 KB. In
the control, the former index's documents are small.
"""

import json
import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request, wait_until

DOCUMENT_IDS = [f"L{number}" for number in range(48)]
CLIENT_COUNT = 3
BULK_COUNT = 30


def send_updates(url, price):
    lines = [
        json.dumps(line) + "\n"
        for document_id in DOCUMENT_IDS
        for line in (
            {"update": {"_id": document_id, "idempotency_key": f"edit-{price}"}},
            {"doc": {"price": price}},
        )
    ]
    response = send_checked(url, "POST", "/listings/_bulk?_source=true", "".join(lines).encode())
    return [item["update"] for item in response["items"]]


def main():
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="1gb", cores=3, executable=executable) as cluster:
        url = cluster.urls[0]
        definition = {"settings": {"number_of_shards": 4}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings-1", {**definition, "aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2", definition)
        former_source = {"text": "x" * (1 if CONTROL else 1_000_000)}
        for document_id in DOCUMENT_IDS:
            path = f"/listings-1/_doc/{document_id}"
            wait_until(
                lambda path=path: send_request(url, "PUT", path, former_source)[0] < 300,
                20,
                "write",
            )
            send_checked(url, "PUT", f"/listings-2/_doc/{document_id}", {"text": "x"})
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        send_checked(url, "POST", "/_aliases", {"actions": actions})
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            responses = executor.map(lambda price: send_updates(url, price), range(BULK_COUNT))
            items = [item for response in responses for item in response]
        statuses = Counter(item["status"] for item in items)
        if errors := [item["error"] for item in items if "error" in item]:
            return (
                f"new updates of 25-byte documents have the statuses {dict(statuses)}: "
                f"{errors[0]['reason']}"
            )
        return None


run_reproduction(main)
