"""J35: a memory-mapped segment file becomes unreadable, and the JVM raises the error in later code.

Truncation stands in for a read error: both cause SIGBUS. --control leaves the files unchanged.
"""

import os
import time
from collections import Counter

from limits_support import try_request
from operations_support import Deployment, call_checked, upgrade_by_full_stop, write_documents

from cluster import CONTROL, run_reproduction

DOCUMENT_COUNT, OBSERVATION_SECONDS = 20_000, 15


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        url = node.url
        call_checked(
            url, "PUT", "/listings", {"settings": {"number_of_shards": 1, "number_of_replicas": 0}}
        )
        documents = ((str(n), {"title": f"oak table {n}"}) for n in range(DOCUMENT_COUNT))
        write_documents(url, "listings", documents)
        call_checked(url, "POST", "/listings/_refresh")
        # A restart moves the small segments from the heap to files.
        upgrade_by_full_stop([node])
        paths = [p for p in deployment.directory.rglob("_*") if p.suffix in (".cfs", ".tim")]
        assert paths, "the index has no segment files"
        for path in [] if CONTROL else paths:
            os.truncate(path, 0)
        statuses, start_time = Counter(), time.monotonic()
        while time.monotonic() - start_time < OBSERVATION_SECONDS:
            body = {"query": {"match": {"title": str(statuses.total())}}}
            status, response = try_request(url, "POST", "/listings/_count?timeout=2s", body)
            statuses[status] += 1
            if status is None:
                return f"the node stopped after the statuses {dict(statuses)}"
            if status == 200 and response["count"] != 1:
                return f"a search counted {response['count']} documents instead of 1"
            time.sleep(0.1)
        print(f"statuses: {dict(statuses)}")
        return None if status == 200 else f"searches still get {status}"


run_reproduction(main)
