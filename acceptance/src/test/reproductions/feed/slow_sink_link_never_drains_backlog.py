"""K2, B8: after a sink outage, a backlog is never delivered over a link of 64 KiB/s.

The publisher repeats a request of 2 MiB, which cannot finish within its timeout of 20 s. The link
could carry the whole backlog in 50 s. --control omits the outage: the same writes arrive at
40 KiB/s over the same link.
"""

import json
import time
from urllib.parse import urlsplit

from connectors_support import PROXY_PORT
from slow_link_support import start_slow_link

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

BULK_COUNT, BULK_SIZE, TIMEOUT_SECONDS = 75, 40, 150


def main():
    with start_single_node() as cluster:
        url, queue_url = cluster.urls[0], cluster.queue["url"]
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        send_checked(url, "PUT", "/listings", {"settings": settings})
        sink = {"type": "queue", "url": f"http://127.0.0.1:{PROXY_PORT}", "topic": "pricing"}
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        if CONTROL:
            start_slow_link(urlsplit(queue_url).port)
        item = '{"index":{}}\n' + json.dumps({"text": "lamp " * 150}) + "\n"
        for _ in range(BULK_COUNT):
            send_checked(url, "POST", "/listings/_bulk", (item * BULK_SIZE).encode())
            time.sleep(1 if CONTROL else 0)
        if not CONTROL:
            start_slow_link(urlsplit(queue_url).port)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            event_count = send_checked(queue_url, "GET", "/topics/pricing")["next_offset"]
            if event_count == BULK_COUNT * BULK_SIZE:
                return None
            time.sleep(1)
        status = send_checked(url, "GET", "/_feed/pricing")
        return (
            f"{event_count} of {BULK_COUNT * BULK_SIZE} events arrived in {TIMEOUT_SECONDS} s; "
            f"state {status['state']}: {status['last_error']}"
        )


run_reproduction(main)
