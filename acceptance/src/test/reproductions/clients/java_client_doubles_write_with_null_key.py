"""C1: one Write with withKey(null) makes two documents when its first response is lost.

A service that forwards an optional Idempotency-Key header passes null. --control passes a key.
"""

from clients_support import read_feed, run_java_source
from connectors_support import create_index, start_lossy_proxy

from cluster import CONTROL, run_reproduction, start_single_node

RUNS_IN_CI = True


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        result = run_java_source(
            "WriteWithNullKey.java",
            *(start_lossy_proxy(url), "listings", *(["edit-17"] if CONTROL else [])),
        ).strip()
        document_ids = [event["id"] for event in read_feed(url, "listings")]
        summary = f"one call returned {result}, and made events for {document_ids}"
        print(summary)
        return summary if len(document_ids) > 1 else None


run_reproduction(main)
