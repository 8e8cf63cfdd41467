"""retries-10 (W3, docs/api.md#limits): on an idle node, a bulk whose returned sources exceed 1/16
of the heap gets 429 for ever. New items should get 413, and saved ones their outcome without `get`.

--control uses documents that fit.
"""

import collections
import time

from history_support import encode_ndjson
from operations_support import Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction

DOCUMENT_COUNT = 1200
PART_SIZE = 300


def count_update_statuses(url: str, numbers: range) -> dict[int, int]:
    lines = []
    for number in numbers:
        action = {"_id": f"L{number}", "_source": True, "idempotency_key": f"edit-{number}"}
        lines += [{"update": action}, {"doc": {"price": 1}}]
    time.sleep(0.5)
    response = call_checked(url, "POST", "/listings/_bulk", encode_ndjson(lines))
    return dict(collections.Counter(item["update"]["status"] for item in response["items"]))


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        body = {"settings": {"number_of_shards": 16}, "mappings": {"dynamic": False}}
        call_checked(url, "PUT", "/listings", body)
        source = {"padding": "x" * (5_000 if CONTROL else 50_000)}
        numbers = range(DOCUMENT_COUNT)
        write_documents(url, "listings", ((f"L{number}", source) for number in numbers), 100)
        attempts = [count_update_statuses(url, numbers) for _ in range(3)]
        for start in range(0, DOCUMENT_COUNT, PART_SIZE):
            assert count_update_statuses(url, range(start, start + PART_SIZE)) == {200: PART_SIZE}
        retry = count_update_statuses(url, numbers)
        if any(429 in statuses for statuses in [*attempts, retry]):
            return f"an idle node answers {attempts}, and {retry} once every item is saved"
        return None


run_reproduction(main)
