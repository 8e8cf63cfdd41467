"""limits-30 (L9, L10): health stays green although over 90% of the searches, which have collapsed
groups, get 429 while uploads hold about half of the request memory.

--control sends a plain search for the same documents. CEDARLINE names another executable.
"""

import os
import socket
import time

from limits_support import start_upload, try_request
from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    get_health,
    write_documents,
)

from cluster import CONTROL, run_reproduction

REQUEST_COUNT = 25
SEARCH_PATH = "/listings/_search"
COLLAPSE = {
    "field": "seller",
    "inner_hits": {"name": "all", "size": 2},
    "max_concurrent_group_searches": 2,
}
SEARCH = {"size": 60} if CONTROL else {"size": 100, "_source": False, "collapse": COLLAPSE}


def start_uploads(byte_count: int) -> list[socket.socket]:
    return [start_upload(byte_count // 25) for _ in range(25)]


def find_upload_byte_count(url: str, path: str, body: dict | bytes) -> int:
    """Bisects for a total size of uploads that is just enough for a 429."""
    call_checked(url, "POST", path, body)
    low, high = 20_000_000, 50_000_000
    while high - low > 120_000:
        middle = (low + high) // 2
        uploads = start_uploads(middle)
        time.sleep(0.1)
        is_refused = try_request(url, "POST", path, body)[0] == 429
        low, high = (low, middle) if is_refused else (middle, high)
        for upload in uploads:
            upload.close()
        time.sleep(0.7)
    return high + 400_000


def main() -> str | None:
    with Deployment() as deployment:
        executable = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)
        (node,) = deployment.form_cluster(1, executable=executable)
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        mappings = {"dynamic": False, "properties": {"seller": {"type": "keyword"}}}
        call_checked(node.url, "PUT", "/listings", {"settings": settings, "mappings": mappings})
        sources = [(str(n), {"seller": str(n // 2), "text": "x" * 10_000}) for n in range(200)]
        write_documents(node.url, "listings", sources)
        call_checked(node.url, "POST", "/listings/_refresh")
        byte_count = find_upload_byte_count(node.url, SEARCH_PATH, SEARCH)
        time.sleep(7)  # Those searches leave health's window of 5 s.
        uploads = start_uploads(byte_count)
        time.sleep(0.3)
        start_time = time.monotonic()
        statuses = [
            try_request(node.url, "POST", SEARCH_PATH, SEARCH)[0] for _ in range(REQUEST_COUNT)
        ]
        for upload in uploads:
            upload.close()
        time.sleep(1)
        health, refusal_count = get_health(node), statuses.count(429)
        print(refusal_count, "refusals;", health["status"], health.get("problems"))
        if time.monotonic() - start_time > 4:
            raise RuntimeError("the searches may have left health's window of 5 s")
        if refusal_count < 0.9 * REQUEST_COUNT:
            raise RuntimeError(f"too few refusals: {statuses}")
        if health["status"] != "red":
            return f"health is {health['status']} after {refusal_count} of {REQUEST_COUNT} got 429"
    return None


run_reproduction(main)
