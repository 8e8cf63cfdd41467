"""core-23 (W14): on a healthy cluster, a small bulk that adds dynamic fields on many shards times
out with unknown outcomes.

--control maps the fields before each bulk. --previous runs PREVIOUS_CEDARLINE.
"""

import collections
import os
import sys
import time

from history_support import encode_ndjson

from cluster import CONTROL, Cluster, run_reproduction, send_checked

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else "bin/cedarline"
SHARD_COUNT = 128
NEW_FIELD_COUNT = 200
DYNAMIC_MAPPING = {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}


def main() -> str | None:
    with Cluster(3, memory="6gb", executable=EXECUTABLE) as cluster:
        url = cluster.urls[0]
        send_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": SHARD_COUNT}})
        cluster.wait_for_green()
        for category in ("furniture", "clothing"):
            names = [f"{category}_{number}" for number in range(NEW_FIELD_COUNT)]
            if CONTROL:
                mappings = {"properties": dict.fromkeys(names, DYNAMIC_MAPPING)}
                send_checked(url, "PUT", "/listings/_mapping", mappings)
            lines = []
            for number, name in enumerate(names * 5):
                lines += [{"index": {"_id": f"{category}-{number}"}}, {name: "red"}]
            start = time.monotonic()
            items = send_checked(url, "POST", "/listings/_bulk", encode_ndjson(lines))["items"]
            statuses = dict(collections.Counter(item["index"]["status"] for item in items))
            summary = f"statuses {statuses} after {time.monotonic() - start:.1f} s"
            print(summary)
            if set(statuses) != {201}:
                return f"a bulk of 1,000 documents with {NEW_FIELD_COUNT} new fields has {summary}"
        return None


if __name__ == "__main__":
    run_reproduction(main)
