"""search-92: the manual's `percolate` request for ten hits runs each matching saved query again for
its score, and so fails on an index on which 0.4.0 answers it.

--control puts `percolate` in a filter. --release-0.4.0 runs the trigger on that release.
"""

import os
import sys
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

QUERY_COUNT = 30_000


def main():
    is_previous = "--release-0.4.0" in sys.argv
    executable = os.environ["CEDARLINE_0_4_0"] if is_previous else CURRENT_EXECUTABLE
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=executable)
        properties = {
            "query": {"type": "percolator"},
            "title": {"type": "text"},
            "price": {"type": "long"},
        }
        definition = {"settings": {"number_of_shards": 1}, "mappings": {"properties": properties}}
        call_checked(node.url, "PUT", "/saved", definition)
        match = {"match": {"title": {"query": "vintage leather armchair", "fuzziness": "AUTO"}}}
        documents = []
        for number in range(QUERY_COUNT):
            query = {"bool": {"must": match, "filter": {"range": {"price": {"lte": 100 + number}}}}}
            documents.append((f"S{number}", {"query": query}))
        write_documents(node.url, "saved", documents)
        call_checked(node.url, "POST", "/saved/_refresh")
        listing = {"title": "vintage leather armchair", "price": 50}
        query = {"percolate": {"field": "query", "document": listing}}
        body = {"query": {"bool": {"filter": query}} if CONTROL else query}
        start_seconds = time.monotonic()
        status, response = call_api(node.url, "POST", "/saved/_search", body, timeout=90)
        duration_seconds = time.monotonic() - start_seconds
        print(f"status={status} duration={duration_seconds:.1f} s {str(response)[:200]}")
        if status != 200 or response["timed_out"]:
            return f"percolate over {QUERY_COUNT} saved searches got {status} or timed out"
        return None


run_reproduction(main)
