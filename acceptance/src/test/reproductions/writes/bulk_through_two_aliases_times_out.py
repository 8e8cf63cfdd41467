"""W9, W14: on an idle cluster, a bulk that writes each edit through two aliases fails in part if
one id is frequent, because each change of the alias within an id takes a round of its own.

--control names the two indices instead of their aliases.
"""

import collections
import os
import random
import time

from history_support import create_uuid7, encode_ndjson
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction

EDIT_COUNT = int(os.environ.get("EDIT_COUNT", 5000))


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3)
        url = nodes[0].url
        for alias in ("listings", "prices"):
            settings = {"number_of_shards": 2}
            mappings = {"properties": {"price": {"type": "long"}}}
            body = {"settings": settings, "mappings": mappings, "aliases": {alias: {}}}
            call_checked(url, "PUT", f"/{alias}-1", body)
        wait_for_green(nodes)
        names = ("listings-1", "prices-1") if CONTROL else ("listings", "prices")
        generator, violations = random.Random(1), []
        for _ in range(3):
            ids = generator.choices(range(1, 1001), [1 / n for n in range(1, 1001)], k=EDIT_COUNT)
            lines = [
                line
                for price, number in enumerate(ids)
                for name in names
                for line in ({"index": {"_index": name, "_id": f"L{number}"}}, {"price": price})
            ]
            start = time.monotonic()
            status, response = call_api(
                url,
                "POST",
                "/_bulk",
                encode_ndjson(lines),
                {"Idempotency-Key": create_uuid7()},
                320,
            )
            items = [item["index"] for item in response.get("items", [])]
            counts = collections.Counter(item["status"] for item in items)
            summary = f"{status} after {time.monotonic() - start:.1f} s, items {dict(counts)}"
            errors = [item["error"] for item in items if "error" in item]
            print(f"{summary}; L1 has {ids.count(1)} edits; {errors[:1] if items else response}")
            if status != 200 or errors:
                violations.append(summary)
        return "; ".join(violations) or None


run_reproduction(main)
