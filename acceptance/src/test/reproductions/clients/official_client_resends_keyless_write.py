"""J11 (C5): without a hook, the official Python client resends a write whose response was lost.

--control sends an Idempotency-Key.
"""

import itertools

from clients_support import read_feed, start_http_proxy
from opensearchpy import OpenSearch

from cluster import BASE_PORT, CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url, response_numbers = cluster.urls[0], itertools.count()
        send_checked(url, "PUT", "/listings", {})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        proxy_url = start_http_proxy(BASE_PORT + 90, url, lambda *_: next(response_numbers) > 0)
        headers = {"Idempotency-Key": "edit-1"} if CONTROL else {}
        OpenSearch(proxy_url, timeout=60).index(
            index="listings", id="L1", body={"price": 1}, headers=headers
        )
        if (event_count := len(read_feed(url, "audit"))) != 1:
            return f"one call made {event_count} events"


run_reproduction(main)
