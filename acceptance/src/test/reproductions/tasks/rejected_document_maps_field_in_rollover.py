"""core-30 (W2, H5): a document that gets a 400 during a rollover still maps its other new fields in
the new generation. Saved documents then change their type at the switch, and searches miss them.

The rollover maps size_* as keyword. Concurrent writes send size_N as a number, and as text together
with weight_N: 1. If the second is rejected, a later write saves weight_N: 2.5. --control sends the
same writes one at a time. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from history_support import encode_ndjson

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
DOCUMENT_COUNT, MAX_FIELD_COUNT, FIELDS_PER_ROUND = 60_000, 200, 4


def load_documents(url: str) -> None:
    for _ in range(DOCUMENT_COUNT // 2000):
        lines = [
            line
            for _ in range(2000)
            for line in ({"index": {}}, {"text": os.urandom(150).hex(" ", 3)})
        ]
        send_checked(url, "POST", "/listings/_bulk", encode_ndjson(lines))


def main() -> str | None:
    with Cluster(1, memory="2gb", executable=EXECUTABLE) as cluster, ThreadPoolExecutor(9) as pool:
        url = cluster.urls[0]

        def write_document(document: dict) -> int:
            return send_request(url, "POST", "/listings/_doc", document)[0]

        def get_field_type(field: str) -> str:
            mappings = send_checked(url, "GET", "/listings/_mapping")["listings"]["mappings"]
            return mappings["properties"][field]["type"]

        def count_matches(field: str) -> int:
            query = {"query": {"range": {field: {"gt": 2.2}}}}
            return send_checked(url, "POST", "/listings/_count", query)["count"]

        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        load_documents(url)
        sizes = {f"size_{number}": {"type": "keyword"} for number in range(MAX_FIELD_COUNT)}
        rollover = pool.submit(
            cluster.run_task, "/listings/_rollover", {"mappings": {"properties": sizes}}
        )
        time.sleep(0.3)
        types_by_field = {}
        for start in range(0, MAX_FIELD_COUNT, FIELDS_PER_ROUND):
            numbers = range(start, start + FIELDS_PER_ROUND)
            documents = [
                document
                for number in numbers
                for document in (
                    {f"size_{number}": 42},
                    {f"size_{number}": "XL", f"weight_{number}": 1},
                )
            ]
            statuses = list((map if CONTROL else pool.map)(write_document, documents))
            for number, status in zip(numbers, statuses[1::2], strict=False):
                field = f"weight_{number}"
                if status == 400 and write_document({field: 2.5}) == 201:
                    types_by_field[field] = get_field_type(field)
        rollover.result()
        send_checked(url, "POST", "/listings/_refresh")
        if not types_by_field:
            raise RuntimeError("no document was rejected during the rollover")
        missed = [field for field in types_by_field if count_matches(field) != 1]
        if missed:
            return (
                f"for {len(missed)} of {len(types_by_field)} fields, a range above 2.2 misses the"
                f" only saved value, 2.5; [{missed[0]}] was {types_by_field[missed[0]]} after"
                f" that write, and is {get_field_type(missed[0])} after the rollover"
            )
        return None


if __name__ == "__main__":
    run_reproduction(main)
