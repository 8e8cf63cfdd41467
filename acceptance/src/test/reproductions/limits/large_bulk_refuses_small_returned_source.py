"""metadata-13 (L3, W9): an update that returns a few bytes gets 413 in a bulk within all limits.

The body, with 512 bytes per item, is between 1/16 and 3/32 of the heap. --control sends a body
below 1/16. --previous runs the previous release.
"""

import os
import re
import sys

from history_support import encode_ndjson

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
TEXT_BYTES = 10_000


def main() -> str | None:
    with Cluster(1, memory="1gb", cores=3, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        heap = re.search(r"-Xmx(\d+)([kmg]?)", " ".join(cluster.nodes[0]["command"]))
        heap_bytes = int(heap[1]) << {"": 0, "k": 10, "m": 20, "g": 30}[heap[2]]
        definition = {"settings": {"number_of_replicas": 0}, "mappings": {"dynamic": False}}
        send_checked(url, "PUT", "/listings", definition)
        send_checked(url, "PUT", "/listings/_doc/small", {"price": 1})
        lines = [{"update": {"_id": "small"}}, {"doc": {"price": 2}, "_source": True}]
        for number in range(heap_bytes // (32 if CONTROL else 16) // TEXT_BYTES):
            lines += [{"index": {"_id": f"L{number}"}}, {"text": "x" * TEXT_BYTES}]
        items = send_checked(url, "POST", "/listings/_bulk", encode_ndjson(lines))["items"]
        update = items[0]["update"]
        print(heap_bytes, len(items), {item["index"]["status"] for item in items[1:]}, update)
        if update["status"] != 200:
            return f"an update that returns 12 bytes got {update['status']} on an idle node"
        return None


run_reproduction(main)
