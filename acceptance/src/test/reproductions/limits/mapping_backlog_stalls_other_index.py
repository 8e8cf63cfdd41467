"""core-272 (W14, L6): after one burst of writes with new fields to an index with large mappings,
writes with a new field to another index time out, long after the burst's clients were answered.

--control sends mapped fields. --same-field sends one new field in all writes. CEDARLINE selects
the executable.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from limits_support import try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

TEXT_FIELD = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}
TEXT_FIELD_COUNT, WRITE_COUNT, MAX_PROBE_COUNT = 4500, 200, 6


def main() -> str | None:
    fields = {f"text_{number}": TEXT_FIELD for number in range(TEXT_FIELD_COUNT)}
    settings = {"number_of_shards": 1, "mapping.total_fields.limit": 10_000}
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(1, memory="3gb", cores=2, executable=executable) as cluster:
        url = cluster.urls[0]
        definition = {"settings": settings, "mappings": {"properties": fields}}
        send_checked(url, "PUT", "/listings", definition)
        send_checked(url, "PUT", "/sellers", {"settings": {"number_of_shards": 1}})
        send_checked(url, "PUT", "/sellers/_doc/1", {"name": "first"})

        def write_document(number: int) -> int | None:
            suffix = 0 if "--same-field" in sys.argv else number
            source = {f"{'text' if CONTROL else 'new'}_{suffix}": 1}
            return try_request(url, "PUT", f"/listings/_doc/{number}", source)[0]

        start = time.monotonic()
        with ThreadPoolExecutor(WRITE_COUNT) as pool:
            statuses = Counter(pool.map(write_document, range(WRITE_COUNT)))
        print(f"listings: {dict(statuses)} after {time.monotonic() - start:.1f} s")
        failures = []
        for number in range(MAX_PROBE_COUNT):
            status = try_request(url, "PUT", "/sellers/_doc/1", {f"field_{number}": 1})[0]
            print(f"sellers: {status} after {time.monotonic() - start:.1f} s")
            if status == 200:
                break
            failures.append(status)
    return f"writes to another index got {failures} after the burst had ended" if failures else None


run_reproduction(main)
