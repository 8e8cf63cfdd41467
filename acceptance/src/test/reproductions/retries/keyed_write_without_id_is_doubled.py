"""A write without an id is applied twice under one idempotency key.

single_then_bulk: POST /listings/_doc with the header, then the same key and source as a bulk item.
twice_in_one_bulk: a bulk holds an item and its retry, both with the same idempotency_key.
--control gives each write an id; each key then has one event.
"""

import collections

from writes_support import read_events, send_bulk

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

RUNS_IN_CI = True
SOURCE = b'{"title":"Desk lamp"}'


def create_item(key):
    return [{"index": {"idempotency_key": key, **({"_id": key} if CONTROL else {})}}, SOURCE]


def main():
    with Cluster(1, memory="1500mb", cores=2) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings")
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        path = "/listings/_doc" + ("/single_then_bulk" if CONTROL else "")
        status, response = send_request(
            url, "POST", path, SOURCE, {"Idempotency-Key": "single_then_bulk"}
        )
        if status != 201:
            raise RuntimeError(f"POST {path}: {status} {response}")
        send_bulk(url, "/listings/_bulk", create_item("single_then_bulk"))
        send_bulk(url, "/listings/_bulk", create_item("twice_in_one_bulk") * 2)
        event_counts = collections.Counter(
            event["idempotency_key"] for event in read_events(url, "audit")
        )
    print(dict(event_counts))
    doubled = {key: count for key, count in event_counts.items() if count > 1}
    return f"events per idempotency key: {doubled}" if doubled else None


run_reproduction(main)
