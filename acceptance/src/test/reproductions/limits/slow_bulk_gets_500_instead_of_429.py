"""Items that wait for write admission get 429, and were not applied (L13).

One client sends keyless bulks of 2,000 listings with 100 completion inputs each to a single node,
one bulk at a time, with the default timeout and no fault. Each item must be saved or get 429.
--control sends the same listings in bulks of 100.
"""

import collections
import random
import time

from history_support import encode_ndjson
from operations_support import Deployment, call_api, call_checked

from cluster import CONTROL, run_reproduction

BULK_SIZE = 100 if CONTROL else 2000
DOCUMENT_COUNT = 8000


def create_listing(rng):
    words = ("".join(rng.choices("abcdefghijklmnopqrstuvwxyz", k=12)) for _ in range(100))
    return {"suggest": list(words)}


def main():
    rng = random.Random(1)
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        mappings = {"properties": {"suggest": {"type": "completion"}}}
        body = {"settings": {"number_of_shards": 1}, "mappings": mappings}
        call_checked(url, "PUT", "/listings", body)
        for offset in range(0, DOCUMENT_COUNT, BULK_SIZE):
            ids = [f"L{number}" for number in range(offset, offset + BULK_SIZE)]
            lines = [
                line for each in ids for line in ({"index": {"_id": each}}, create_listing(rng))
            ]
            body, start = encode_ndjson(lines), time.monotonic()
            response = call_checked(url, "POST", "/listings/_bulk", body)
            seconds = time.monotonic() - start
            items = [item["index"] for item in response["items"]]
            statuses = dict(collections.Counter(item["status"] for item in items))
            print(f"offset {offset}: {statuses} after {seconds:.1f} s")
            if unknown := [item for item in items if item["status"] >= 500]:
                time.sleep(10)
                request = {"ids": [item["_id"] for item in unknown]}
                documents = call_api(url, "POST", "/listings/_mget?_source=false", request)[1][
                    "docs"
                ]
                return (
                    f"a bulk got {statuses} after {seconds:.1f} s, and"
                    f" {sum(bool(each.get('found')) for each in documents)} of its"
                    f" {len(unknown)} items with 500 were applied: {unknown[0]['error']}"
                )
    return None


run_reproduction(main)
