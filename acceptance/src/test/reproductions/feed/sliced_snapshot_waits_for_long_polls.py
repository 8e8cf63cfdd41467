"""A snapshot that is read in slices with long polls advances by one window per `wait`, on an idle
shard (F12, F13).

Two slices run at the same time, and commit every page at once, as docs/feed-start.md requires. All
index settings are the defaults. With --control, their wait is 100ms instead of 5m.
"""

import threading
import time

from feed_support import write_documents

from cluster import CONTROL, NETWORK_ERRORS, Cluster, run_reproduction, send_checked

DOCUMENT_COUNT = 60_000
STALL_SECONDS = 60


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 1}, "mappings": {"dynamic": False}},
        )
        for first_id in range(0, DOCUMENT_COUNT, 1000):
            write_documents(
                url, "listings", range(first_id, first_id + 1000), {"description": "x" * 1000}
            )
        send_checked(url, "PUT", "/_feed/mirror", {"index": "listings", "start": "snapshot"})
        copy_counts = [0, 0]

        def read_slice(slice_id):
            request = {"slice": {"id": slice_id, "max": 2}, "wait": "100ms" if CONTROL else "5m"}
            try:
                while True:
                    page = send_checked(url, "POST", "/_feed/mirror/_read", request, timeout=330)
                    send_checked(url, "POST", "/_feed/mirror/_commit", {"cursor": page["cursor"]})
                    copy_counts[slice_id] += len(page["events"])
                    request["cursor"] = page["cursor"]
            except (*NETWORK_ERRORS, RuntimeError) as error:
                reader_errors.append(error)

        reader_errors = []
        for slice_id in range(2):
            threading.Thread(target=read_slice, args=(slice_id,), daemon=True).start()
        last_count, last_progress_seconds = 0, time.monotonic()
        while last_count < DOCUMENT_COUNT:
            time.sleep(0.5)
            if reader_errors:
                raise reader_errors[0]
            if sum(copy_counts) > last_count:
                last_count, last_progress_seconds = sum(copy_counts), time.monotonic()
            elif time.monotonic() - last_progress_seconds > STALL_SECONDS:
                return (
                    f"no copy for {STALL_SECONDS} s, although both slices have committed every "
                    "page; they have"
                    f" {copy_counts} of {DOCUMENT_COUNT}: "
                    f"{send_checked(url, 'GET', '/_feed/mirror')['snapshot']}"
                )


run_reproduction(main)
