"""B2, W5, docs/client.md#keys: Write.create(index, source).withKey(key) writes twice under one key.

Case 1: a restarted process retries with the same key and its fields in another order; the
documented result is Rejected with idempotency_key_reused_exception. Case 2: an edit and its
redelivery, with the same key and the same bytes, are in one writeBulk. --control gives the writes
an id.
"""

import time

from clients_support import read_feed, run_java_source

from cluster import CONTROL, Cluster, run_reproduction, send_checked

SOURCE = '{"title":"lamp","price":1800}'
REORDERED_SOURCE = '{"price":1800,"title":"lamp"}'
CALLS_BY_CASE = {
    "retry-after-restart": [[SOURCE], [REORDERED_SOURCE]],
    "redelivery-in-one-bulk": [[SOURCE], [SOURCE, SOURCE]],
}


def main():
    violations = []
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        for index, calls in CALLS_BY_CASE.items():
            send_checked(url, "PUT", f"/{index}", {})
            send_checked(url, "PUT", f"/_feed/{index}", {"index": index})
            created_at = str(int(time.time() * 1000))
            results = [
                run_java_source(
                    "CreateWithDerivedKey.java",
                    url,
                    index,
                    "L1" if CONTROL else "-",
                    created_at,
                    *sources,
                ).split()
                for sources in calls
            ]
            events = read_feed(url, index)
            ids_and_keys = [(event["id"], event["idempotency_key"]) for event in events]
            summary = f"{index}: results {results}, events {ids_and_keys}"
            print(summary)
            if len(events) != 1:
                violations.append(summary)
    return " | ".join(violations) or None


run_reproduction(main)
