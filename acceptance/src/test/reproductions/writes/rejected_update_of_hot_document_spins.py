"""core-270 (W9, W13, W14): a bulk's updates with a new field must get 400, because the index is at
its field limit. While other clients update the same document, the leader evaluates the bulk
without end, and its valid item times out too.

--control directs the other clients to another document. CEDARLINE selects the executable.
"""

import os
import threading
import time
from collections import Counter

from limits_support import try_request
from writes_support import send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked

FIELD_COUNT = 1000  # The default of mapping.total_fields.limit.
WRITER_COUNT, UPDATE_COUNT, BULK_COUNT = 16, 40, 3


def update_continuously(url: str, stopped: threading.Event, statuses: list) -> None:
    path = f"/listings/_update/{'other' if CONTROL else 'hot'}"
    while not stopped.is_set():
        statuses.append(try_request(url, "POST", path, {"doc": {"views": time.time_ns()}})[0])


def send_bulks(url: str, other_statuses: list) -> list:
    failures = []
    for number in range(BULK_COUNT):
        lines = [{"index": {"_id": f"valid-{number}"}}, {"views": 1}]
        for rank in range(UPDATE_COUNT):
            lines += [{"update": {"_id": "hot"}}, {"doc": {"rank": rank}}]
        start, start_count = time.monotonic(), len(other_statuses)
        items = send_bulk(url, "/listings/_bulk", lines, {"Idempotency-Key": f"bulk-{number}"})
        seconds = time.monotonic() - start
        actual = dict(Counter(item["status"] for item in items))
        rate = (len(other_statuses) - start_count) / seconds
        print(f"bulk {number}: {actual} after {seconds:.2f} s; {rate:.0f} other edits/s")
        if actual != {201: 1, 400: UPDATE_COUNT}:
            failures.append(actual)
    return failures


def main() -> str | None:
    fields = {f"attribute_{number}": {"type": "keyword"} for number in range(FIELD_COUNT - 1)}
    fields["views"] = {"type": "long"}
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=4, executable=executable) as cluster:
        url = cluster.urls[0]
        definition = {"settings": {"number_of_shards": 1}, "mappings": {"properties": fields}}
        send_checked(url, "PUT", "/listings", definition)
        for document_id in ("hot", "other"):
            send_checked(url, "PUT", f"/listings/_doc/{document_id}", {"views": 0})
        stopped, statuses = threading.Event(), []
        writers = [
            threading.Thread(target=update_continuously, args=(url, stopped, statuses))
            for _ in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        try:
            time.sleep(8)
            failures = send_bulks(url, statuses)
        finally:
            stopped.set()
            for writer in writers:
                writer.join()
    return f"bulks got {failures}, expected one 201 and {UPDATE_COUNT} 400" if failures else None


run_reproduction(main)
