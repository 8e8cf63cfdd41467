"""core-274 (W9, W14): an index is at its field limit, and half of a bulk's documents have a new
field. Beside other bulks, it returns to the tail of the write queue for every few refused
documents, and its valid items time out.

--control omits the new field. CEDARLINE selects the executable.
"""

import os
import threading
import time
from collections import Counter

from writes_support import encode_bulk, send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

TEXT_FIELD = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
TEXT_FIELD_COUNT = 500  # With their multi-fields, the default of mapping.total_fields.limit.
WRITER_COUNT, BULK_SIZE, BULK_COUNT = 12, 2000, 3


def create_lines(prefix: str, has_new_field: bool) -> list:
    lines = []
    for number in range(BULK_SIZE):
        source = {f"text_{field}": f"used sofa {number} {field}" for field in range(5)}
        if has_new_field and number % 2 == 0:
            source["colour"] = "red"
        lines += [{"index": {"_id": f"{prefix}-{number}"}}, source]
    return lines


def write_continuously(url: str, prefix: str, stopped: threading.Event, statuses: list) -> None:
    body = encode_bulk(create_lines(prefix, has_new_field=False))
    while not stopped.is_set():
        response = send_request(url, "POST", "/listings/_bulk", body)[1]
        statuses += [item["index"]["status"] for item in response.get("items", [])]


def main() -> str | None:
    fields = {f"text_{number}": TEXT_FIELD for number in range(TEXT_FIELD_COUNT)}
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="2gb", cores=2, executable=executable) as cluster:
        url = cluster.urls[0]
        definition = {"settings": {"number_of_shards": 1}, "mappings": {"properties": fields}}
        send_checked(url, "PUT", "/listings", definition)
        stopped, other_statuses, failures = threading.Event(), [], []
        writers = [
            threading.Thread(
                target=write_continuously, args=(url, f"other-{number}", stopped, other_statuses)
            )
            for number in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        try:
            time.sleep(10)
            for number in range(BULK_COUNT):
                start = time.monotonic()
                items = send_bulk(url, "/listings/_bulk", create_lines(str(number), not CONTROL))
                actual = dict(Counter(item["status"] for item in items))
                print(f"bulk {number}: {actual} after {time.monotonic() - start:.1f} s")
                if set(actual) - {201, 400}:
                    failures.append(actual)
        finally:
            stopped.set()
            for writer in writers:
                writer.join()
        print(f"the other bulks: {dict(Counter(other_statuses))}")
    return f"bulks got {failures}, expected only 201 and 400" if failures else None


run_reproduction(main)
