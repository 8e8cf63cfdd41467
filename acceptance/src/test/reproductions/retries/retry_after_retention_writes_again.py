"""J10 (B2, X1): after the retention, a retry with a key that is no UUIDv7 writes again.

The retention is 10s in place of 24h. Such a key is kept for at least ten minutes, so the script
takes over 11 minutes. --control uses a UUIDv7, which is refused.
"""

import time

from history_support import FaultCluster, create_uuid7, read_feed

from cluster import CONTROL, run_reproduction, send_checked, send_request


def main():
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"idempotency.retention": "10s"}})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        key = create_uuid7() if CONTROL else "edit-1"
        for _ in range(90):
            if (
                send_request(url, "PUT", "/listings/_doc/L1", {}, {"Idempotency-Key": key})[0]
                == 422
            ):
                return None
            if (event_count := len(read_feed(url, "audit")[0])) != 1:
                return f"key {key} has {event_count} events"
            time.sleep(10)


run_reproduction(main)
