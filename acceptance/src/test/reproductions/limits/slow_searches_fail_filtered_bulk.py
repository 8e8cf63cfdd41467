"""limits-22 (L1, W14): a bulk or _mget with a plain _source list waits for slow searches, and then
gets 504, although all its updates are saved.

--control sends no slow searches. --previous runs the previous release.
"""

import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, log_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
WORDS = "the a oak table with chair".split()
PHRASES = [
    {"match_phrase": {"title": {"query": "the a oak a the a oak", "slop": 50 + number}}}
    for number in range(80)
]
DOCUMENT_IDS = [str(number) for number in range(5000)]
PARAMETERS = "timeout=5s&_source=title,price"


def create_source() -> dict:
    attributes = {f"attribute{number}": number for number in range(40)}
    return {"title": " ".join(random.choices(WORDS, k=100)), "price": 1, **attributes}


def main() -> str | None:
    with Cluster(1, memory="2gb", cores=2, executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        for start in range(0, 20_000, 2000):
            body = encode_bulk((start + number, create_source()) for number in range(2000))
            send_checked(url, "POST", "/listings/_bulk?refresh=true", body)
        updates = "".join(
            json.dumps({"update": {"_id": document_id}}) + '\n{"doc":{"price":2}}\n'
            for document_id in DOCUMENT_IDS
        ).encode()
        search = {"query": {"bool": {"should": PHRASES}}, "track_total_hits": True}
        with ThreadPoolExecutor(4) as executor:
            for _ in range(0 if CONTROL else 2):
                path = "/listings/_search?request_cache=false&timeout=10s"
                executor.submit(log_request, url, "POST", path, search, length=40)
            time.sleep(1)
            futures = {
                endpoint: executor.submit(
                    log_request, url, "POST", f"/listings/{endpoint}?{PARAMETERS}", body
                )
                for endpoint, body in {"_bulk": updates, "_mget": {"ids": DOCUMENT_IDS}}.items()
            }
        statuses = {endpoint: future.result()[0] for endpoint, future in futures.items()}
        if set(statuses.values()) != {200}:
            query = {"query": {"term": {"price": 2}}}
            saved_count = send_checked(url, "POST", "/listings/_count", query)["count"]
            return f"beside two slow searches: {statuses}; {saved_count} updates are saved"


run_reproduction(main)
