"""S1: a get or `_mget` with `stored_fields` through an alias answers 404 index_not_found_exception
if one `POST /_aliases` adds a new index and removes the old one meanwhile.

The alias names an index with the documents at every moment, and there is no fault. --control reads
with `_source` instead of `stored_fields`. EXECUTABLE selects another release.
"""

import collections
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import encode_ndjson

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

PARAMETER = "_source=title" if CONTROL else "stored_fields=title"
DOCUMENT_IDS = [f"L{number}" for number in range(500)]
SWITCH_COUNT = 20
REQUESTS = {
    "get": ("GET", f"/listings/_doc/L1?{PARAMETER}", None),
    "_mget": ("POST", f"/listings/_mget?{PARAMETER}", {"ids": DOCUMENT_IDS}),
}


def create_index(url, name):
    mappings = {"properties": {"title": {"type": "text", "store": True}}}
    send_checked(url, "PUT", f"/{name}", {"mappings": mappings})
    lines = [
        line for each in DOCUMENT_IDS for line in ({"index": {"_id": each}}, {"title": "oak table"})
    ]
    if send_checked(url, "POST", f"/{name}/_bulk", encode_ndjson(lines))["errors"]:
        raise RuntimeError(f"the bulk for {name} has errors")


def count_statuses(url, kind, stopping):
    counts = collections.Counter()
    while not stopping.is_set():
        status, response = send_request(url, *REQUESTS[kind])
        counts[kind, status, response.get("error", {}).get("type")] += 1
    return counts


def replace_indices(url):
    for number in range(1, SWITCH_COUNT + 1):
        create_index(url, f"listings-{number}")
        actions = [
            {"add": {"index": f"listings-{number}", "alias": "listings"}},
            {"remove_index": {"index": f"listings-{number - 1}"}},
        ]
        send_checked(url, "POST", "/_aliases", {"actions": actions})
        time.sleep(0.1)


def main():
    executable = os.environ.get("EXECUTABLE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=3, executable=executable) as cluster:
        url, stopping = cluster.urls[0], threading.Event()
        create_index(url, "listings-0")
        send_checked(url, "PUT", "/listings-0/_alias/listings")
        with ThreadPoolExecutor(6) as executor:
            readers = [
                executor.submit(count_statuses, each, kind, stopping)
                for each in cluster.urls
                for kind in REQUESTS
            ]
            try:
                replace_indices(url)
            finally:
                stopping.set()
        counts = sum((reader.result() for reader in readers), collections.Counter())
        print(dict(counts))
        errors = [
            f"{count} of {kind} got 404 {error_type}"
            for (kind, status, error_type), count in sorted(counts.items(), key=str)
            if status == 404
        ]
        return f"in {SWITCH_COUNT} switches, {', and '.join(errors)}" if errors else None


run_reproduction(main)
