"""The documented loop that sends the first scroll id for every page ends in a 400 (S4, S12). 0.2.0
passes.

The client rotates over three nodes with keep-alive connections, and loses no response. --control
uses one node.
"""

import itertools

from search_support import create_index, index_documents, join_failures, list_ids

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    failures = []
    with Cluster(3, memory="3gb", cores=4) as cluster:
        urls = itertools.cycle(cluster.urls[:1] if CONTROL else cluster.urls)
        create_index(next(urls), "listings", {"price": {"type": "long"}})
        index_documents(next(urls), "listings", {number: {"price": number} for number in range(30)})
        for page_size in (30, 15, 10):
            status, page = (
                200,
                send_checked(
                    next(urls), "POST", "/listings/_search?scroll=1m", {"size": page_size}
                ),
            )
            body = {"scroll_id": page["_scroll_id"], "scroll": "1m"}
            while status == 200 and list_ids(page):
                status, page = send_request(next(urls), "POST", "/_search/scroll", body)
            if status != 200:
                failures.append(f"size {page_size}: status {status}: {page['error']['reason']}")
    return join_failures(failures)


if __name__ == "__main__":
    run_reproduction(main)
