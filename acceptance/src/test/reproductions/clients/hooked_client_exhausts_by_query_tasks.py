"""C5: with its hook, an official client gets 429 for every by-query request after the 5,000th.

The hook adds a key to each, and the cluster keeps 5,000 keyed tasks for 24 h. The program has set
no key. --control omits the hook.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from connectors_support import create_index
from opensearchpy import OpenSearch, Transport, TransportError

from cluster import CONTROL, run_reproduction, start_single_node

sys.path.insert(0, "client/python")
from cedarline_idempotency import IdempotentTransport

REQUEST_COUNT = 5050


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"seller": {"type": "keyword"}})
        transport_class = Transport if CONTROL else IdempotentTransport
        client = OpenSearch(url, transport_class=transport_class, maxsize=16, timeout=60)

        def delete_listings(seller):
            try:
                client.delete_by_query("listings", {"query": {"term": {"seller": f"S{seller}"}}})
            except TransportError as error:
                return str(error)
            if seller % 500 == 0:
                print(f"request {seller} succeeded")

        with ThreadPoolExecutor(16) as threads:
            errors = list(filter(None, threads.map(delete_listings, range(REQUEST_COUNT))))
        return f"{len(errors)} of {REQUEST_COUNT} requests failed: {errors[-1]}" if errors else None


run_reproduction(main)
