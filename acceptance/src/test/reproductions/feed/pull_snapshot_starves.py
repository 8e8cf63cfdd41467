"""J23 (F12, R15): client writes fill the snapshot window of a pull consumer that commits once a
second, so its snapshot is very slow.

The window is lowered to 1 MiB. --control sends no writes during the snapshot.
"""

import threading
import time

from history_support import FaultCluster, encode_ndjson, try_request

from cluster import CONTROL, run_reproduction, send_checked

DOCUMENT_COUNT, TIMEOUT_SECONDS = 2000, 60


def main():
    with FaultCluster(1, memory="2gb", cores=4) as cluster:
        url, stopping = cluster.urls[0], threading.Event()
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"feed.snapshot_window_bytes": "1mb", "feed.retention_bytes": "1mb"},
                "mappings": {"dynamic": False},
            },
        )
        for first in range(0, DOCUMENT_COUNT, 1000):
            lines = [
                line
                for number in range(first, first + 1000)
                for line in ({"index": {"_id": str(number)}}, {"text": "x" * 1000})
            ]
            assert not send_checked(
                url, "POST", "/listings/_bulk?timeout=60s", encode_ndjson(lines)
            )["errors"]

        def write_documents():
            while not stopping.wait(0.04):
                try_request(url, "PUT", "/listings/_doc/busy", {"text": "y" * 250_000})

        if not CONTROL:
            threading.Thread(target=write_documents, daemon=True).start()
        send_checked(url, "PUT", "/_feed/mirror", {"index": "listings", "start": "snapshot"})
        body, copy_count = {"max_events": 10_000, "wait": "100ms"}, 0
        start = commit_time = time.monotonic()
        while copy_count < DOCUMENT_COUNT and time.monotonic() < start + TIMEOUT_SECONDS:
            page = send_checked(url, "POST", "/_feed/mirror/_read", body)
            body["cursor"] = page["cursor"]
            copy_count += sum(
                event["origin"] == "snapshot" and event["id"] != "busy" for event in page["events"]
            )
            if time.monotonic() > commit_time + 1:
                send_checked(url, "POST", "/_feed/mirror/_commit", {"cursor": page["cursor"]})
                commit_time = time.monotonic()
        status = send_checked(url, "GET", "/_feed/mirror")
        stopping.set()
        print(f"{copy_count} copies in {time.monotonic() - start:.0f} s")
        if copy_count < DOCUMENT_COUNT:
            return (
                f"{copy_count} of {DOCUMENT_COUNT} copies after {TIMEOUT_SECONDS} s; snapshot "
                f"{status['snapshot']}, lag_millis {status['lag_millis']}"
            )


run_reproduction(main)
