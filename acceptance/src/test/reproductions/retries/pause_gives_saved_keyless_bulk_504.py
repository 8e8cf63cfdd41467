"""core-41 (W2, B2): a node is paused for 11 s while it renders a keyless bulk with _source=price.
The saved bulk gets a 504 without items, which the official clients resend, as this script does.

--control omits the pause.
"""

import collections
import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from history_support import encode_ndjson, read_feed

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 2000


def encode_bulk(action, body):
    return encode_ndjson(
        line for number in range(DOCUMENT_COUNT) for line in ({action: {"_id": number}}, body)
    )


def has_filter_thread(node):
    with contextlib.suppress(OSError):
        names = Path(f"/proc/{node['pid']}/task").glob("*/comm")
        return any(name.read_text().startswith("source-filter") for name in names)


def main():
    with Cluster(1, memory="2gb", cores=2) as cluster, ThreadPoolExecutor() as executor:
        url, node = cluster.urls[0], cluster.nodes[0]
        send_checked(url, "PUT", "/listings", {"mappings": {"dynamic": False}})
        source = {"properties": {f"attribute{number}": number for number in range(200)}}
        send_checked(url, "POST", "/listings/_bulk", encode_bulk("index", source))
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        bulk = encode_bulk("update", {"doc": {"price": 2}})
        request = (url, "POST", "/listings/_bulk?_source=price", bulk)
        response = executor.submit(send_request, *request)
        while not response.done() and not has_filter_thread(node):
            pass
        if not CONTROL:
            cluster.pause(node, 11)
        status, body = response.result()
        if status == 504:
            print(body["error"]["reason"])
            send_checked(*request)
        event_counts = collections.Counter(event["id"] for event in read_feed(url, "audit")[0])
    if set(event_counts.values()) != {1}:
        return (
            f"{DOCUMENT_COUNT} keyless updates got {status}, and made {event_counts.total()} events"
        )
    return None


run_reproduction(main)
