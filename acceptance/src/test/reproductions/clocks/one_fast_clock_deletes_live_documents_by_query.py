"""W27, W21: one wrong clock of three decides `now`, and `_delete_by_query` deletes live documents.

The clock of one node steps two days ahead. That node overrules it: its log has the warning, and
events keep the right `timestamp`. Through it, `_count` and `_delete_by_query` ask for the listings
with `ends_at` before `now`. 10 have ended, and 100 end tomorrow. A keyed `_update_by_query` with a
new UUIDv7 goes through the same node.
--control leaves the clock as it is.
"""

import time
from pathlib import Path

from by_query_support import count_documents
from history_support import (
    FaultCluster,
    create_uuid7,
    get_epoch_millis,
    get_error_type,
    start_with_faketime,
)
from writes_support import index_documents, read_events

from cluster import CONTROL, run_reproduction, send_checked, send_request, wait_until

RUNS_IN_CI = True
DAY_MILLIS = 86_400_000
QUERY = {"range": {"ends_at": {"lt": "now"}}}


def main() -> str | None:
    with FaultCluster(3, uses_faketime=True) as cluster:
        start_with_faketime(cluster)
        url, fast_node = cluster.urls[0], cluster.nodes[2]
        mappings = {"properties": {"ends_at": {"type": "date"}}}
        send_checked(url, "PUT", "/listings", {"mappings": mappings})
        now = get_epoch_millis()
        index_documents(
            url,
            "listings",
            {f"ended-{number}": {"ends_at": now - DAY_MILLIS} for number in range(10)}
            | {f"live-{number}": {"ends_at": now + DAY_MILLIS} for number in range(100)},
        )
        send_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        if not CONTROL:
            cluster.set_clock_offset(fast_node, 2 * 86_400)
            wait_until(
                lambda: "clock differs" in Path(fast_node["log_file"]).read_text(),
                30,
                "warning that the node has overruled its clock",
            )
        time.sleep(2)
        violations = []
        if (match_count := count_documents(fast_node["url"], "listings", QUERY)) != 10:
            violations.append(f"_count gave {match_count} ended listings, expected 10")
        key = {"Idempotency-Key": create_uuid7()}
        write_status, _ = send_request(fast_node["url"], "PUT", "/listings/_doc/keyed", {}, key)
        status, response = send_request(
            fast_node["url"],
            "POST",
            "/listings/_update_by_query",
            {"query": {"ids": {"values": ["keyed"]}}, "doc": {"seen": True}},
            {"Idempotency-Key": create_uuid7()},
        )
        if status != 200:
            violations.append(
                f"a new UUIDv7 key got {status} {get_error_type(response)} for a by-query request, "
                f"and {write_status} for a write"
            )
        send_request(fast_node["url"], "POST", "/listings/_delete_by_query", {"query": QUERY})
        deletions = [event for event in read_events(url, "audit") if event["op"] == "delete"]
        if live_count := sum(event["id"].startswith("live") for event in deletions):
            error_millis = max(abs(event["timestamp"] - get_epoch_millis()) for event in deletions)
            violations.append(
                f"_delete_by_query deleted {live_count} of 100 live listings, in events whose "
                f"timestamps are within {error_millis} ms of the right time"
            )
        return "; ".join(violations) or None


run_reproduction(main)
