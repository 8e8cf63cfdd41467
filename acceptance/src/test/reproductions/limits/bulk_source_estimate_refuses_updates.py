"""An idle node refuses bulk updates whose returned _source is far below the documented 1/16 of the
heap (W3, L1, L3).

repeated_updates: a bulk of 1 MB, which returns less than 1 MB, gets 429 for most items on each
attempt.
saved_retry_413: a bulk of 1 MB is saved, and its identical keyed retry gets a final 413.
saved_retry_429: a bulk of 17 MB of upserts is saved, and each identical keyed retry gets 429. The
control omits _source.
"""

import collections
import json

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request

DESCRIPTION = {"price": 1, "description": "desk lamp " * 5000}
CASES = {
    "repeated_updates": [
        (number, {"price": price, "note": "x" * 100})
        for price in range(400)
        for number in range(16)
    ],
    "saved_retry_413": [
        (number, {"price": 1, f"note{index}": "x" * 100})
        for index in range(100)
        for number in range(44)
    ],
    "saved_retry_429": [(number, DESCRIPTION) for number in range(340)],
}


def main():
    with Cluster(1, memory="2gb", cores=3) as cluster:
        url = cluster.urls[0]
        failed_names = []
        for name, updates in CASES.items():
            send_checked(
                url,
                "PUT",
                f"/{name}",
                {"settings": {"number_of_shards": 32}, "mappings": {"dynamic": False}},
            )
            body = "".join(
                f'{{"update":{{"_id":"L{number}"}}}}\n'
                f"{json.dumps({'doc': fields, 'doc_as_upsert': True})}\n"
                for number, fields in updates
            ).encode()
            statuses = set()
            for attempt in range(3):
                status, response = send_request(
                    url,
                    "POST",
                    f"/{name}/_bulk" + ("" if CONTROL else "?_source=price"),
                    body,
                    {"Idempotency-Key": name},
                    timeout=90,
                )
                items = [item["update"] for item in response.get("items", [])]
                counts = collections.Counter(item["status"] for item in items)
                statuses |= {status, *counts}
                print(
                    name,
                    f"attempt {attempt}, {len(body)} bytes:",
                    status,
                    dict(counts),
                    next(
                        (item["error"]["reason"] for item in [response, *items] if "error" in item),
                        "",
                    ),
                )
            if statuses - {200, 201}:
                failed_names.append(name)
            send_checked(url, "DELETE", f"/{name}")
        return f"an idle node refused updates in the cases {failed_names}" if failed_names else None


run_reproduction(main)
