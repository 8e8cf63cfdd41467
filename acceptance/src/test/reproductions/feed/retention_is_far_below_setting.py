"""A shard retains a small fraction of index.feed.retention_bytes after bulks that single writes
follow (F14, K3).

docs/feed-start.md: "A shard retains index.feed.retention_bytes beyond what consumers hold". With
--control, the single writes come before the bulks.
"""

import json
import time

from feed_support import write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RETENTION_BYTES = 6 << 20


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        settings = {"number_of_shards": 1, "index.feed.retention_bytes": f"{RETENTION_BYTES}b"}
        send_checked(
            url, "PUT", "/listings", {"settings": settings, "mappings": {"dynamic": False}}
        )

        def write_bulks():
            for first_id in range(0, 5000, 500):
                write_documents(
                    url, "listings", range(first_id, first_id + 500), {"description": "x" * 1000}
                )

        def write_singles():
            for document_id in range(5000, 6500):
                send_checked(
                    url, "PUT", f"/listings/_doc/{document_id}", {"description": "x" * 500}
                )

        for write in (write_singles, write_bulks) if CONTROL else (write_bulks, write_singles):
            write()
        time.sleep(6)

        send_checked(url, "PUT", "/_feed/replay", {"index": "listings", "start": "earliest"})
        events, request = [], {}
        while True:
            page = send_checked(url, "POST", "/_feed/replay/_read", request)
            events += page["events"]
            request = {"cursor": page["cursor"]}
            if page["caught_up"]:
                break
        # The JSON of an event is larger than its log record, so this is an upper bound.
        retained_bytes = len(json.dumps(events))
        description = (
            f"{len(events)} of 6500 events ({retained_bytes} bytes of JSON) "
            f"with retention_bytes={RETENTION_BYTES}"
        )
        print("retained:", description)
        if retained_bytes < RETENTION_BYTES / 2:
            return f"the shard retains only {description}"


run_reproduction(main)
