"""J14 (S12): the retry of a scroll's second and last page on a new connection has no hits.

--control requests that page once.
"""

from concurrent.futures import ThreadPoolExecutor

from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, send_request


def main():
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        for number in range(8):
            send_checked(url, "PUT", f"/listings/_doc/{number}?refresh=true", {})
        first = send_checked(url, "POST", "/listings/_search?scroll=1m", {"size": 5})
        body = {"scroll_id": first["_scroll_id"], "scroll": "1m"}
        for _ in range(1 if CONTROL else 2):
            with ThreadPoolExecutor(1) as executor:  # Each thread has its own connection.
                status, page = executor.submit(
                    send_request, url, "POST", "/_search/scroll", body
                ).result()
        if status == 200 and (hit_count := len(page["hits"]["hits"])) != 3:
            return f"the retried page has status 200 and {hit_count} hits instead of 3"


run_reproduction(main)
