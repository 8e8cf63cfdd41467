"""L2, W3, H11: the replay of saved keyed updates with _source=true stops the node once their alias
has no write index.

The lookup in the former write index returns up to 12 MiB of sources from each shard, and reserves
no memory for them.
--switch completes the switch before the replay. --control leaves the alias unchanged.
"""

import json
import sys
import time
from collections import Counter

from cluster import CONTROL, NETWORK_ERRORS, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 560


def send_updates(url, numbers):
    lines = [
        line
        for number in numbers
        for line in (
            {
                "update": {
                    "_index": "listings",
                    "_id": f"L{number}",
                    "idempotency_key": f"edit-{number}",
                }
            },
            {"doc": {"price": 1}},
        )
    ]
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    status, response = send_request(url, "POST", "/_bulk?_source=true", body, timeout=90)
    return (
        Counter(item["update"]["status"] for item in response["items"])
        if status == 200
        else Counter([status])
    )


def main():
    with Cluster(1, memory="1gb", cores=4) as cluster:
        url = cluster.urls[0]
        print([option for option in cluster.nodes[0]["command"] if option.startswith("-Xmx")])
        send_checked(
            url,
            "PUT",
            "/listings-1",
            {
                "settings": {"number_of_shards": 64},
                "mappings": {"dynamic": False},
                "aliases": {"listings": {}},
            },
        )
        send_checked(url, "PUT", "/listings-2")
        for number in range(DOCUMENT_COUNT):
            while (
                status := send_request(
                    url, "PUT", f"/listings/_doc/L{number}", {"text": "x" * 1_000_000}
                )[0]
            ) == 429:
                time.sleep(0.2)
            assert status == 201, status
            while 429 in (statuses := send_updates(url, [number])):
                time.sleep(0.2)
            assert statuses == {200: 1}, statuses
        if not CONTROL:
            send_checked(
                url,
                "POST",
                "/_aliases",
                {"actions": [{"add": {"index": "listings-2", "alias": "listings"}}]},
            )
        if "--switch" in sys.argv:
            send_checked(
                url,
                "POST",
                "/_aliases",
                {"actions": [{"remove": {"index": "listings-1", "alias": "listings"}}]},
            )
        try:
            print("replay:", send_updates(url, range(DOCUMENT_COUNT)))
        except NETWORK_ERRORS as error:
            print("replay:", repr(error))
        time.sleep(2)
        for path in cluster.directory.rglob("*.log"):
            if path.stat().st_size < 5_000_000 and b"OutOfMemoryError" in path.read_bytes():
                return (
                    f"the replay of {DOCUMENT_COUNT} saved updates stopped the node with an "
                    "OutOfMemoryError"
                )


run_reproduction(main)
