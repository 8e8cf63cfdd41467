"""core-15: without a metadata majority, a write with a new field gets 500 or 504 instead of 503,
and its retries make the coordinator refuse the writes of mapped fields too.

The only replica of the index is on the one node that runs. --control writes only mapped fields.
"""

import collections
import threading
import time

from core_support import log_progress, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RETRYING_CLIENT_COUNT = 32
SOURCE = {"price": 3} if CONTROL else {"color": "red"}


def repeat_write(url, client_id, stop_event):
    while not stop_event.is_set():
        try_request(
            url, "PUT", f"/listings/_doc/C{client_id}", SOURCE, {"Idempotency-Key": "edit-2"}
        )
        time.sleep(0.5)


def count_statuses_beside_retries(url):
    """Returns the statuses of 100 sequential writes of a mapped field, while other clients repeat
    SOURCE.
    """
    stop_event, statuses = threading.Event(), collections.Counter()
    for client_id in range(RETRYING_CLIENT_COUNT):
        threading.Thread(
            target=repeat_write, args=(url, client_id, stop_event), daemon=True
        ).start()
    time.sleep(6)
    for price in range(100):
        statuses[try_request(url, "PUT", "/listings/_doc/L0", {"price": price})[0]] += 1
        time.sleep(0.2)
    stop_event.set()
    return statuses


def main():
    with Cluster(3, memory="3gb") as cluster:
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        send_checked(cluster.urls[0], "PUT", "/listings/_doc/L0", {"price": 1})
        cluster.wait_for_green()
        leader = cluster.find_leader()
        for node in cluster.nodes:
            if node is not leader:
                cluster.kill(node)
        time.sleep(5)
        send_checked(leader["url"], "PUT", "/listings/_doc/L0", {"price": 2})
        violations = []
        for document_id, headers in (("keyless", {}), ("keyed", {"Idempotency-Key": "edit-1"})):
            status, response = try_request(
                leader["url"], "PUT", f"/listings/_doc/{document_id}", SOURCE, headers
            )
            log_progress(f"{document_id}: {status} {response.get('error', {}).get('reason', '')}")
            if status not in (201, 503):
                violations.append(f"the {document_id} write got {status}, expected 503")
        statuses = count_statuses_beside_retries(leader["url"])
        if statuses[200] < statuses.total():
            violations.append(f"writes of a mapped field got the statuses {dict(statuses)}")
        return "; ".join(violations) or None


if __name__ == "__main__":
    run_reproduction(main)
