"""J14 (S12): the retry of a scroll's second and last page has status 200 and no hits.

--control requests that page once.
"""

from history_support import FaultCluster

from cluster import CONTROL, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main():
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        for number in range(8):
            send_checked(url, "PUT", f"/listings/_doc/{number}?refresh=true", {})
        first = send_checked(url, "POST", "/listings/_search?scroll=1m", {"size": 5})
        for _ in range(1 if CONTROL else 2):
            status, second = send_request(
                url, "POST", "/_search/scroll", {"scroll_id": first["_scroll_id"], "scroll": "1m"}
            )
        if status == 200 and len(second["hits"]["hits"]) != 3:
            return (
                f"the retried page has status 200 and {len(second['hits']['hits'])} hits instead "
                "of 3"
            )


run_reproduction(main)
