"""limits-26 (L1, W14): reads with slow _source patterns queue without a bound, and each uses its
whole timeout. Neither they nor a bulk with a plain _source list may wait for the sum of those.

--control sends no slow reads. --previous runs the previous release.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from limits_support import log_request
from operations_support import CURRENT_EXECUTABLE, Deployment, call_checked, write_documents

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
DOCUMENT_IDS = [str(number) for number in range(5000)]
READER_COUNT = 72


def main(slow_endpoint: str = "_mget") -> str | None:
    with Deployment() as deployment, ThreadPoolExecutor(READER_COUNT) as executor:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        url = node.url
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        mappings = {"properties": {"raw": {"type": "object", "enabled": False}}}
        call_checked(url, "PUT", "/listings", {"settings": settings, "mappings": mappings})
        source = {f"attribute{number}": number for number in range(80)}
        write_documents(url, "listings", ((each, source) for each in DOCUMENT_IDS))
        wide_source = {"raw": {f"{'a.' * 400}{number}": 1 for number in range(300)}}
        write_documents(url, "listings", [("wide", wide_source)])
        patterns = [f"*{'a.' * 100}{number}*" for number in range(400)]
        read = {"docs": [{"_id": "wide", "_source": patterns}]}
        update = {"doc": {}, "_source": patterns}
        body = read if slow_endpoint == "_mget" else update
        slow_path = f"/listings/{slow_endpoint}?timeout=2s"
        reads = [
            executor.submit(log_request, url, "POST", slow_path, body, 60, 100)
            for _ in range(0 if CONTROL else READER_COUNT)
        ]
        time.sleep(2)
        updates = "".join(
            json.dumps({"update": {"_id": each}}) + '\n{"doc":{"price":2}}\n'
            for each in DOCUMENT_IDS
        ).encode()
        start_time = time.monotonic()
        path = "/listings/_bulk?timeout=5s&_source=attribute1,price"
        status = log_request(url, "POST", path, updates, 40, 100)[0]
        elapsed_seconds = time.monotonic() - start_time
        pending_reads = wait(reads, timeout=max(0, 10 - elapsed_seconds)).not_done
        node.kill()
        if elapsed_seconds > 12:
            return f"a bulk with timeout=5s got status {status} after {elapsed_seconds:.0f} s"
        if pending_reads:
            return f"{len(pending_reads)} reads with timeout=2s have no response after 12 s"
    return None


if __name__ == "__main__":
    run_reproduction(main)
