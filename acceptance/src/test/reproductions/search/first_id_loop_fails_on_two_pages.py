"""search-10 (S12): a loop that sends the first scroll id for every page is refused after the second
page, whatever its connections and the number of pages.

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
            hit_count = 0
            while status == 200 and list_ids(page):
                hit_count += len(list_ids(page))
                status, page = send_request(next(urls), "POST", "/_search/scroll", body)
            outcome = (hit_count, status, page.get("error", {}).get("type"))
            refusal = (2 * page_size, 400, "scroll_id_reused_exception")
            if outcome != (expected := (30, 200, None) if page_size == 30 else refusal):
                failures.append(f"size {page_size}: expected {expected}, got {outcome}")
    return join_failures(failures)


if __name__ == "__main__":
    run_reproduction(main)
