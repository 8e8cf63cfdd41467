"""core-32 (W14): during a rollover, writes that each add a field time out on a healthy cluster.

--control omits the rollover. The result depends on the machine's other load.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from operations_support import write_documents
from stream_of_new_fields_starves_nodes import FIELD_COUNT, WRITES_PER_SECOND, write_field

from cluster import CONTROL, Cluster, run_reproduction, send_checked

# The rollover of these documents must outlast most of the writes.
DOCUMENT_COUNT = 150_000
SOURCE = {"title": " ".join(f"word{number}" for number in range(100))}


def main() -> str | None:
    with Cluster(3) as cluster, ThreadPoolExecutor(FIELD_COUNT) as pool:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 8}})
        write_documents(url, "listings", ((f"L{n}", SOURCE) for n in range(DOCUMENT_COUNT)))
        task = None if CONTROL else send_checked(url, "POST", "/listings/_rollover", {})["task"]
        futures = []
        for number in range(FIELD_COUNT):
            futures.append(pool.submit(write_field, url, number))
            time.sleep(1 / WRITES_PER_SECOND)
        has_ended = task and send_checked(url, "GET", f"/_tasks/{task}")["completed"]
        failures = Counter(status for status, _ in (f.result() for f in futures) if status != 201)
        if failures:
            return f"{failures.total()} of {FIELD_COUNT} writes failed, by status: {dict(failures)}"
        if has_ended:
            raise RuntimeError("the rollover ended before the last write")
    return None


run_reproduction(main)
