"""W1, W11: detect_noop must not drop an update that changes the indexed value of a keyword.

A keyword indexes a JSON number as it is spelled, so 1.1 and 1.10 are different terms. --control
omits detect_noop.
"""

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True


def main() -> str | None:
    with Cluster(1, memory="1gb", cores=2) as cluster:
        url = cluster.urls[0]
        mappings = {"properties": {"firmware": {"type": "keyword"}}}
        send_checked(url, "PUT", "/listings", {"mappings": mappings})
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        send_checked(url, "PUT", "/listings/_doc/L1", b'{"firmware": 1.1}')
        body = b'{"doc": {"firmware": 1.10}, "detect_noop": %s}' % (
            b"false" if CONTROL else b"true"
        )
        result = send_checked(url, "POST", "/listings/_update/L1", body)["result"]
        send_checked(url, "POST", "/listings/_refresh")
        query = {"query": {"term": {"firmware": "1.10"}}}
        hit_count = send_checked(url, "POST", "/listings/_count", query)["count"]
        event_count = len(send_checked(url, "POST", "/_feed/audit/_read", {})["events"])
        if (hit_count, event_count) != (1, 2):
            return (
                f"the update is a {result}: 1.10 has {hit_count} hits, and {event_count} of 2 "
                "events"
            )
        return None


run_reproduction(main)
