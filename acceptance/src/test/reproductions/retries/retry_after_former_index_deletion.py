"""J3 (B2, X1): a retry with a key that is no UUIDv7 writes again after an alias switch and the
deletion of the former index.

--control keeps the former index.
"""

from history_support import FaultCluster, read_feed

from cluster import CONTROL, run_reproduction, send_checked, send_request

RUNS_IN_CI = True


def main():
    with FaultCluster(1) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        send_checked(url, "PUT", "/listings-2")
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings-2"})
        write = url, "PUT", "/listings/_doc/L1", {"price": 10}, {"Idempotency-Key": "edit-1"}
        first = send_request(*write)[1]
        send_checked(
            url,
            "POST",
            "/_aliases",
            {
                "actions": [
                    {"remove": {"index": "listings-1", "alias": "listings"}},
                    {"add": {"index": "listings-2", "alias": "listings"}},
                ]
            },
        )
        if not CONTROL and (status := send_request(url, "DELETE", "/listings-1")[0]) != 409:
            return f"the deletion of the former index got {status}"
        status, _ = send_request(*write)
        if events := read_feed(url, "audit")[0]:
            return (
                f"the retry got {status}; key edit-1 has the events {first['_event_id']} and "
                f"{events[0]['event_id']}"
            )


run_reproduction(main)
