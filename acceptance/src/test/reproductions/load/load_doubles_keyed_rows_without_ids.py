"""W17, B2: load applies a row twice although it has its own idempotency_key, if it has no id.

Case 1: an outbox file lists one keyed item twice, as after a redelivery. Case 2: an application has
saved the item with a bulk whose response it missed, and the document has been edited since; the
operator loads the unconfirmed item with --append. --control sends the same files to _bulk.
"""

from clients_support import read_feed
from connectors_support import create_index, run_load, write_file
from search_support import join_failures

from cluster import CONTROL, run_reproduction, send_checked, start_single_node

RUNS_IN_CI = True
ITEM = '{"create":{"idempotency_key":"sale-1"}}\n{"title":"lamp","price":1800}\n'


def send_items(cluster, index, text):
    url = cluster.urls[0]
    if CONTROL:
        send_checked(url, "POST", f"/{index}/_bulk", text.encode())
    else:
        run_load(cluster, write_file(cluster, f"{index}.ndjson", text), index, "--append")
    ids = [event["id"] for event in read_feed(url, index) if event["idempotency_key"] == "sale-1"]
    summary = f"{index}: key [sale-1] has events for {ids}"
    print(summary)
    return summary if len(ids) > 1 else None


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "redelivered")
        create_index(url, "unconfirmed")
        item = send_checked(url, "POST", "/unconfirmed/_bulk", ITEM.encode())["items"][0]["create"]
        send_checked(url, "POST", f"/unconfirmed/_update/{item['_id']}", {"doc": {"price": 1500}})
        return join_failures(
            [send_items(cluster, "redelivered", ITEM * 2), send_items(cluster, "unconfirmed", ITEM)]
        )


run_reproduction(main)
