"""core-35 (W2, S4, H6): a document that only the pending generation refuses sets the type of its
other new field in the active generation. After an abort, a range query misses a saved 2.5.

The rollover makes an object dynamic, and concurrent documents disagree on a field's type in it.
--control sends them in sequence. --previous runs PREVIOUS_CEDARLINE.
"""

import itertools
import os
import sys
from concurrent.futures import ThreadPoolExecutor

from writes_support import count_matches, get_properties, index_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
# Its routing hash is high, so the rollover validates it last.
INVALID_DOCUMENT_ID = "text4127"


def main() -> str | None:
    with (
        Cluster(3, executable=EXECUTABLE) as cluster,
        ThreadPoolExecutor(1 if CONTROL else 6) as pool,
    ):
        url, rejected_fields = cluster.urls[0], []
        mappings = {"properties": {"attributes": {"type": "object", "dynamic": False}}}
        settings = {"number_of_shards": 3, "mapping.total_fields.limit": 5000}
        send_checked(url, "PUT", "/listings", {"settings": settings, "mappings": mappings})
        send_checked(url, "PUT", f"/listings/_doc/{INVALID_DOCUMENT_ID}", {"code": "word"})
        index_documents(url, "listings", {f"L{number}": {} for number in range(400_000)})

        def write_document(document: dict) -> int:
            return send_request(url, "POST", "/listings/_doc", document)[0]

        properties = {"attributes": {"type": "object", "dynamic": True}, "code": {"type": "long"}}
        body = {"mappings": {"properties": properties}}
        task = send_checked(url, "POST", "/listings/_rollover", body)["task"]
        for step in itertools.count():
            documents = [{"attributes": {f"size_{step}": 1}}] * 5
            documents.append({"attributes": {f"size_{step}": "large"}, f"weight_{step}": 1})
            if list(pool.map(write_document, documents))[-1] == 400:
                rejected_fields.append(f"weight_{step}")
            if (result := send_checked(url, "GET", f"/_tasks/{task}")).get("completed"):
                break
        print(f"{step} steps, {len(rejected_fields)} rejections, {result.get('error')}")
        if not rejected_fields:
            raise RuntimeError("no document got a 400 during the rollover")
        mapped_fields = get_properties(url, "listings").keys() & set(rejected_fields)
        source = dict.fromkeys(rejected_fields, 2.5)
        send_checked(url, "PUT", "/listings/_doc/saved?refresh=true", source)
        missed_count = sum(
            count_matches(url, "listings", {"range": {field: {"gt": 2.2}}}) == 0
            for field in rejected_fields
        )
        if missed_count:
            return (
                f"{len(mapped_fields)} of {len(rejected_fields)} rejected documents mapped their"
                f" field, and {missed_count} range queries miss the saved value 2.5"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
