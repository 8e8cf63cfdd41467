"""One write while a shard leader's wall clock is a day ahead makes later start times get 410 (F14).

The clock is corrected after a few seconds. index.feed.retention_bytes is lowered to 1mb, so that a
trim follows soon. The script also checks new keys, keyless writes, retries and tombstones after the
correction. FAKETIME_LIBRARY is the path of libfaketime.so.1. --control leaves the clock unchanged.
"""

import time

from history_support import FaultCluster, create_uuid7
from leads_support import read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, wait_until


def main():
    with FaultCluster(3, uses_faketime=True, cores=3) as cluster:
        for node in cluster.nodes:
            cluster.kill(node)
            cluster.restart(node)
        cluster.wait_for_green()
        url, violations = cluster.urls[0], []
        send_checked(
            url,
            "PUT",
            "/listings",
            {
                "settings": {"number_of_shards": 1, "feed.retention_bytes": "1mb"},
                "mappings": {"dynamic": False},
            },
        )
        cluster.wait_for_green()
        first_millis = int(time.time() * 1000)
        requests = [
            (url, "PUT", f"/listings/_doc/{key}", {"price": 1}, {"Idempotency-Key": key})
            for key in (create_uuid7(), "edit-1")
        ]
        originals = [send_request(*request) for request in requests]
        send_checked(url, "PUT", "/listings/_doc/sold?version=5&version_type=external", {})
        send_checked(url, "DELETE", "/listings/_doc/sold?version=6&version_type=external")

        leader = cluster.find_shard_leader("listings")
        cluster.set_clock_offset(leader, 0 if CONTROL else 90_000)
        time.sleep(12)
        send_checked(url, "PUT", "/listings/_doc/during", {"price": 2})
        print(
            "new UUIDv7 key during the step:",
            send_request(
                url, "PUT", "/listings/_doc/during", {}, {"Idempotency-Key": create_uuid7()}
            )[0],
        )
        cluster.set_clock_offset(leader, 0)
        time.sleep(3)

        if [send_request(*request) for request in requests] != originals:
            violations.append("a retry does not get its original response")
        if (
            send_request(url, "PUT", "/listings/_doc/sold?version=5&version_type=external", {})[0]
            != 409
        ):
            violations.append("a stale external version is accepted")
        statuses = {
            send_request(each, "PUT", "/listings/_doc/after", {}, headers)[0]
            for each in cluster.urls
            for headers in ({}, {"Idempotency-Key": create_uuid7()})
        }
        if max(statuses) >= 300:
            violations.append(f"new writes get {statuses}")

        for number in range(200):
            send_checked(url, "PUT", f"/listings/_doc/F{number}", {"text": "x" * 20_000})

        def is_trimmed():
            status = send_request(
                url, "PUT", "/_feed/probe", {"index": "listings", "start": first_millis}
            )[0]
            send_request(url, "DELETE", "/_feed/probe")
            time.sleep(3)
            return status == 410

        wait_until(is_trimmed, 90, "trim")
        start_millis = int(time.time() * 1000)
        send_checked(url, "PUT", "/listings/_doc/recent", {"price": 3})
        status, response = send_request(
            url, "PUT", "/_feed/replay", {"index": "listings", "start": start_millis}
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings", "start": "earliest"})
        if status != 200:
            violations.append(
                f"a start time of under a second ago gets {status}, while the last "
                f"{len(read_events(url, 'audit'))} "
                f"events are retained: {response['error']['reason']}"
            )
        return "; ".join(violations) or None


run_reproduction(main)
