"""operations-80, W9: a bulk alternates one id between aliases. The third index is unavailable, and
its alias moves to the first before the retry, whose partial update overwrites a later one's field.

--control sends too few items for the id to count as busy.
"""

from history_support import encode_ndjson
from operations_support import call_api

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until


def create_indices(url):
    """Returns two indices on other nodes than n2, and one on n2."""
    available, unavailable = [], []
    for number in range(9):
        name = f"listings-{number}"
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        properties = {"price": {"type": "long"}, "views": {"type": "long"}}
        body = {"settings": settings, "mappings": {"properties": properties}}
        send_checked(url, "PUT", f"/{name}", body)
        node = send_checked(url, "GET", f"/_cat/shards/{name}?format=json")[0]["node"]
        (unavailable if node == "n2" else available).append(name)
        if len(available) >= 2 and unavailable:
            return *available[:2], unavailable[0]
    raise RuntimeError("the indices were not spread over the nodes")


def send_updates(url, updates):
    """Returns those that failed."""
    lines = [
        line
        for alias, fields in updates
        for line in (
            {"update": {"_index": alias, "_id": "A"}},
            {"doc": fields, "doc_as_upsert": True},
        )
    ]
    items = call_api(url, "POST", "/_bulk?timeout=5s", encode_ndjson(lines), {}, 60)[1]["items"]
    return [each for each, item in zip(updates, items, strict=True) if "error" in item["update"]]


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        live, copy, following = create_indices(url)
        for alias, index in (("live", live), ("copy", copy), ("next", following)):
            send_checked(url, "PUT", f"/{index}/_alias/{alias}")
        cluster.kill(cluster.nodes[2])
        wait_until(
            lambda: call_api(url, "GET", "/_cluster/health")[1].get("status") == "red",
            60,
            "the third index is unavailable",
        )
        pair = [("live", {"views": 1}), ("copy", {"views": 1})]
        prices = [("next", {"price": 1}), ("live", {"price": 2})]
        failed = send_updates(
            url, pair * (1 if CONTROL else 2) + prices + pair * (1 if CONTROL else 5)
        )
        cluster.restart(cluster.nodes[2])
        wait_until(
            lambda: call_api(url, "GET", f"/{following}/_doc/A")[0] == 404,
            90,
            "the third index is available",
        )
        actions = [
            {"remove": {"index": following, "alias": "next"}},
            {"add": {"index": live, "alias": "next"}},
        ]
        send_checked(url, "POST", "/_aliases", {"actions": actions})
        if send_updates(url, failed):
            raise RuntimeError("the retry failed")
        price = send_checked(url, "GET", "/live/_doc/A")["_source"]["price"]
        return None if price == 2 else f"the earlier price {price} overwrote the later one"


run_reproduction(main)
