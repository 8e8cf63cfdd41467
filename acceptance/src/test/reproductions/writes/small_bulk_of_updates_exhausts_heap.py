"""One bulk of 50 KB of partial updates stops nodes with an OutOfMemoryError.

The index has a pattern analyzer, so each document is analysed before its commit. Each document has
about 400 KB of small objects in a disabled field, within every documented limit. The bulk updates
each document 20 times.
--control uses the standard analyzer, with the same documents and the same bulk.
"""

import collections
import time

from writes_support import encode_bulk

from cluster import CONTROL, NETWORK_ERRORS, Cluster, run_reproduction, send_checked, send_request

DOCUMENT_COUNT = 48
UPDATES_PER_DOCUMENT = 20


def is_responding(url):
    try:
        return bool(send_checked(url, "GET", "/", timeout=20))
    except NETWORK_ERRORS:
        return False


def main():
    with Cluster(3) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {
                    "number_of_shards": 24,
                    "analysis": {"analyzer": {"comma": {"type": "pattern", "pattern": ","}}},
                },
                "mappings": {
                    "properties": {
                        "tags": {"type": "text", "analyzer": "standard" if CONTROL else "comma"},
                        "price": {"type": "long"},
                        "history": {"enabled": False},
                    }
                },
            },
        )
        source = (
            b'{"tags":"lamp,desk","price":0,"history":[' + b",".join([b'{"p":1}'] * 50_000) + b"]}"
        )
        for number in range(DOCUMENT_COUNT):
            send_checked(url, "PUT", f"/listings/_doc/L{number}", source)
        body = encode_bulk(
            line
            for number in range(DOCUMENT_COUNT)
            for price in range(UPDATES_PER_DOCUMENT)
            for line in ({"update": {"_id": f"L{number}"}}, {"doc": {"price": price + 1}})
        )
        try:
            status, response = send_request(
                url, "POST", "/listings/_bulk?timeout=60s", body, timeout=80
            )
            print(
                status,
                collections.Counter(item["update"]["status"] for item in response.get("items", [])),
            )
        except NETWORK_ERRORS as error:
            print("the bulk failed:", repr(error))
        time.sleep(5)
        stopped_names = [node["name"] for node in cluster.nodes if not is_responding(node["url"])]
        error_count = sum(
            "OutOfMemoryError" in open(node["log_file"]).read() for node in cluster.nodes
        )
        heap_option = next(
            option for option in cluster.nodes[0]["command"] if option.startswith("-Xmx")
        )
    if stopped_names:
        return (
            f"a bulk of {len(body)} bytes stopped {stopped_names} ({heap_option}); {error_count} "
            "logged OutOfMemoryError"
        )
    return None


run_reproduction(main)
