"""clients-153, B8: an event that needs over 20 s on a sink's link is never delivered. The link
carries 64 KiB/s, and the event has 2 MB. --control writes 200 KB.
"""

import time
from urllib.parse import urlsplit

from connectors_support import PROXY_PORT
from slow_link_support import start_slow_link

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

BYTE_COUNT, TIMEOUT_SECONDS = 200_000 if CONTROL else 2_000_000, 75


def main():
    with start_single_node() as cluster:
        url, queue_url = cluster.urls[0], cluster.queue["url"]
        start_slow_link(urlsplit(queue_url).port)
        send_checked(url, "PUT", "/listings", {"mappings": {"dynamic": False}})
        sink = {"type": "queue", "url": f"http://127.0.0.1:{PROXY_PORT}", "topic": "pricing"}
        send_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        send_checked(url, "PUT", "/listings/_doc/1", {"text": "x" * BYTE_COUNT})
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            time.sleep(2)
            if send_checked(queue_url, "GET", "/topics/pricing")["next_offset"] == 1:
                return None
        return f"the event has not arrived in {TIMEOUT_SECONDS} s"


run_reproduction(main)
