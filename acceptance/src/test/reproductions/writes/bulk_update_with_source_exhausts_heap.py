"""A bulk of partial updates with _source=true stops its coordinator with an OutOfMemoryError.

The index has 64 shards and 6,000 documents of 50 KB. One bulk of 300 KB changes the price of each,
and asks for the updated documents. A 413 or 429, for the request or its items, counts as no
violation.
--control sends the same bulk without _source=true.
"""

import collections
import time

from writes_support import encode_bulk, index_documents

from cluster import CONTROL, NETWORK_ERRORS, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 6000


def main():
    with Cluster(3) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 64},
                "mappings": {"dynamic": False, "properties": {"price": {"type": "long"}}},
            },
        )
        source = {"price": 1, "description": "desk lamp " * 5000}
        for start in range(0, DOCUMENT_COUNT, 100):
            index_documents(
                url, "listings", {f"L{number}": source for number in range(start, start + 100)}
            )
        ids = [f"L{number}" for number in range(DOCUMENT_COUNT)]
        print(
            "_mget of the same documents:",
            send_request(url, "POST", "/listings/_mget", {"ids": ids})[0],
        )
        body = encode_bulk(
            line
            for document_id in ids
            for line in ({"update": {"_id": document_id}}, {"doc": {"price": 2}})
        )
        path = "/listings/_bulk?timeout=60s" + ("" if CONTROL else "&_source=true")
        for url in (
            cluster.urls
        ):  # A client repeats a keyed request on the next node after a connection failure.
            try:
                status, response = send_request(
                    url, "POST", path, body, {"Idempotency-Key": "reprice-1"}, timeout=80
                )
                print(
                    url,
                    status,
                    collections.Counter(
                        item["update"]["status"] for item in response.get("items", [])
                    ),
                )
                break
            except NETWORK_ERRORS as error:
                print(url, repr(error))
                path = path.replace("60s", "10s")
        time.sleep(3)
        stopped_names = [
            node["name"]
            for node in cluster.nodes
            if "OutOfMemoryError" in open(node["log_file"]).read()
        ]
        heap_option = next(
            option for option in cluster.nodes[0]["command"] if option.startswith("-Xmx")
        )
    return (
        f"a bulk of {len(body)} bytes stopped {stopped_names} ({heap_option}) with OutOfMemoryError"
        if stopped_names
        else None
    )


run_reproduction(main)
