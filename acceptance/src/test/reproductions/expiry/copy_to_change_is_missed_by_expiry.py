"""metadata-3 (H8, docs/housekeeping.md#expiry): documents that predate a change of copy_to do not
expire if their shard had no write since the previous mapping change.

--control writes one document between the two changes.
"""

import time

from cluster import CONTROL, Cluster, run_reproduction, send_checked, send_request


def main():
    with Cluster(3, memory="3gb", cores=3) as cluster:
        url = cluster.urls[0]
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 1},
                "mappings": {"dynamic": False, "properties": {"ends_at": {"type": "date"}}},
            },
        )
        for number in range(10):
            send_checked(url, "PUT", f"/listings/_doc/{number}", {"ends_at": "2020-01-01"})
        send_checked(
            url, "PUT", "/listings/_mapping", {"properties": {"expires": {"type": "date"}}}
        )
        send_checked(
            url, "PUT", "/listings/_settings", {"expiry.field": "expires", "expiry.interval": "1s"}
        )
        time.sleep(3)
        if CONTROL:
            send_checked(url, "PUT", "/listings/_doc/other", {})
        send_checked(
            url,
            "PUT",
            "/listings/_mapping",
            {"properties": {"ends_at": {"type": "date", "copy_to": "expires"}}},
        )
        send_checked(url, "PUT", "/listings/_doc/later", {"ends_at": "2020-01-01"})
        time.sleep(15)
        if send_request(url, "GET", "/listings/_doc/later")[0] != 404:
            raise RuntimeError("the document that follows the change did not expire")
        remaining_count = sum(
            send_request(url, "GET", f"/listings/_doc/{number}")[0] == 200 for number in range(10)
        )
        if remaining_count:
            return f"{remaining_count} of 10 expired documents remain after 15 expiry intervals"


run_reproduction(main)
