"""Updates with _source still stop their coordinator with an OutOfMemoryError (L2).

CASE=retry (default): eight bulks of 100 KB each update 1,000 documents of 50 KB and return them.
The documents are deleted, and the eight keyed bulks are retried concurrently. The control deletes
nothing. CASE=single: concurrent single updates return a document of 3.5 MB. The control omits
_source.
"""

import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from limits_support import encode_bulk, is_running, try_request

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

BULK_COUNT, DOCUMENTS_PER_BULK = 8, 1000


def retry_bulks(url):
    def list_ids(bulk_index):
        return [f"L{bulk_index}-{number}" for number in range(DOCUMENTS_PER_BULK)]

    def send_updates(bulk_index):
        body = "".join(
            f'{{"update":{{"_id":"{each}"}}}}\n{{"doc":{{"sold":true}}}}\n'
            for each in list_ids(bulk_index)
        )
        status, response = try_request(
            url,
            "POST",
            "/listings/_bulk?_source=true",
            body.encode(),
            60,
            {"Idempotency-Key": f"sold-{bulk_index}"},
        )
        return (
            collections.Counter(item["update"]["status"] for item in response["items"])
            if status == 200
            else status
        )

    for bulk_index in range(BULK_COUNT):
        for start in range(0, DOCUMENTS_PER_BULK, 200):
            body = encode_bulk(
                (each, {"description": "desk lamp " * 5000})
                for each in list_ids(bulk_index)[start : start + 200]
            )
            wait_until(
                lambda body=body: not send_checked(url, "POST", "/listings/_bulk", body)["errors"],
                60,
                "successful bulk",
            )
        wait_until(
            lambda index=bulk_index: send_updates(index) == {200: DOCUMENTS_PER_BULK},
            60,
            "successful updates",
        )
        if not CONTROL:
            send_checked(
                url,
                "POST",
                "/listings/_bulk",
                "".join(
                    f'{{"delete":{{"_id":"{each}"}}}}\n' for each in list_ids(bulk_index)
                ).encode(),
            )
    with ThreadPoolExecutor(BULK_COUNT) as pool:
        print("retries:", list(pool.map(send_updates, range(BULK_COUNT))))


def send_single_updates(url):
    for number in range(16):
        send_checked(
            url,
            "PUT",
            f"/listings/_doc/{number}",
            {"price": 1, "history": [{"note": "x" * 50}] * 55_000},
        )
    with ThreadPoolExecutor(400) as pool:
        print(
            collections.Counter(
                pool.map(
                    lambda number: try_request(
                        url,
                        "POST",
                        f"/listings/_update/{number % 16}" + ("" if CONTROL else "?_source=price"),
                        {"doc": {"price": 1}},
                    )[0],
                    range(400),
                )
            )
        )


def main():
    with Cluster(1, memory="2gb", cores=4) as cluster:
        url, node = cluster.urls[0], cluster.nodes[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 16}, "mappings": {"dynamic": False}},
        )
        (send_single_updates if os.environ.get("CASE") == "single" else retry_bulks)(url)
        time.sleep(2)
        if "OutOfMemoryError" in open(node["log_file"]).read():
            return f"the node logged an OutOfMemoryError; running: {is_running(node)}"
        return None


run_reproduction(main)
