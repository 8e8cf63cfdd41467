"""clients-56 (B5, F7, F8): if a shard is unavailable during a client's first read, the cursor has
no position for it. A read from that cursor after a later commit skips retained events with a 200.

The client's database returns to that cursor. --control omits the frozen node.
"""

import os
import signal

from feed_support import write_documents

from cluster import CONTROL, Cluster, run_reproduction, send_checked

RUNS_IN_CI = True
READ_PATH = "/_feed/audit/_read"


def read_to_end(url: str, cursor: str) -> tuple[int, str]:
    """Returns the number of events after cursor, and the cursor after them."""
    event_count = 0
    while True:
        page = send_checked(url, "POST", READ_PATH, {"cursor": cursor})
        event_count, cursor = event_count + len(page["events"]), page["cursor"]
        if page["caught_up"]:
            return event_count, cursor


def main() -> str | None:
    executable = os.environ.get("CEDARLINE", "bin/cedarline")
    with Cluster(3, memory="3gb", cores=3, executable=executable) as cluster:
        settings = {"number_of_shards": 3, "number_of_replicas": 0}
        send_checked(cluster.urls[0], "PUT", "/listings", {"settings": settings})
        send_checked(cluster.urls[0], "PUT", "/_feed/audit", {"index": "listings"})
        leader = cluster.find_leader()
        url = next(url for url in cluster.urls if url != leader["url"])
        write_documents(url, "listings", [f"L{number}" for number in range(300)], {"price": 1500})
        if not CONTROL:
            os.kill(leader["pid"], signal.SIGSTOP)
        try:
            first_page = send_checked(url, "POST", READ_PATH, {"max_events": 30})
        finally:
            os.kill(leader["pid"], signal.SIGCONT)
        print("unavailable ranges:", first_page.get("unavailable_ranges"))
        cluster.wait_for_green()
        expected_count, end_cursor = read_to_end(url, first_page["cursor"])
        send_checked(url, "POST", "/_feed/audit/_commit", {"cursor": end_cursor})
        event_count = read_to_end(url, first_page["cursor"])[0]
        if event_count != expected_count:
            return f"after a later commit, the cursor got {event_count} of {expected_count} events"
    return None


run_reproduction(main)
