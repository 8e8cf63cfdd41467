"""writes-2 (L2): the retry of updates with _source exhausts the heap once their documents are
deleted.

The updates are saved in small bulks with one key, and then retried in one bulk. --control deletes
nothing.
"""

import time
from pathlib import Path

from history_support import encode_ndjson
from limits_support import try_request
from operations_support import write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, wait_until

DOCUMENT_IDS = [f"L{number}" for number in range(6000)]


def main():
    with Cluster(1, memory="1gb", cores=4) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {"settings": {"number_of_shards": 64}, "mappings": {"dynamic": False}},
        )

        def send_updates(document_ids):
            body = encode_ndjson(
                line
                for each in document_ids
                for line in ({"update": {"_id": each}}, {"doc": {"sold": True}})
            )
            status, response = try_request(
                url, "POST", "/listings/_bulk?_source=true", body, 60, {"Idempotency-Key": "sold"}
            )
            return status == 200 and not response["errors"]

        for start in range(0, len(DOCUMENT_IDS), 50):
            batch = DOCUMENT_IDS[start : start + 50]
            write_documents(
                url, "listings", ((each, {"description": "desk lamp " * 5000}) for each in batch)
            )
            wait_until(lambda batch=batch: send_updates(batch), 60, "successful updates")
        if not CONTROL:
            send_checked(
                url,
                "POST",
                "/listings/_bulk",
                encode_ndjson({"delete": {"_id": each}} for each in DOCUMENT_IDS),
            )
        print("the retry succeeded:", send_updates(DOCUMENT_IDS))
        time.sleep(2)
        if "OutOfMemoryError" in Path(cluster.nodes[0]["log_file"]).read_text():
            return "the node logged an OutOfMemoryError"


run_reproduction(main)
