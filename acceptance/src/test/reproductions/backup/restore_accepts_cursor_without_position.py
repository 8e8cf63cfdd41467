"""feed-22 (B5, F7, F8): after a restore, a cursor from a first read that missed a shard gets a 200
with caught_up instead of a 410, and skips the events that were committed before the backup.

The client's database returns to that cursor. --control omits the frozen node.
"""

import os
import signal
import sys

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
READ_PATH = "/_feed/audit/_read"


def main() -> str | None:
    with Deployment() as deployment:
        nodes = deployment.form_cluster(3, executable=EXECUTABLE)
        url = nodes[0].url
        settings = {"number_of_shards": 3, "number_of_replicas": 0}
        call_checked(url, "PUT", "/listings", {"settings": settings})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_documents(url, "listings", ((f"L{number}", {}) for number in range(300)))
        if not CONTROL:
            nodes[2].process.send_signal(signal.SIGSTOP)
        first_page = call_checked(url, "POST", READ_PATH, {"max_events": 200 if CONTROL else 1000})
        nodes[2].process.send_signal(signal.SIGCONT)
        print(
            len(first_page["events"]), "events; unavailable:", first_page.get("unavailable_ranges")
        )
        wait_for_green(nodes)
        cursor = first_page["cursor"]
        expected_count = len(read_feed(url, "audit", cursor, commits=True)[0])
        print("repeated before the restore:", len(read_feed(url, "audit", cursor)[0]))

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url, executable=EXECUTABLE)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url, executable=EXECUTABLE)
        call_checked(url, "POST", "/_feed/audit/_resume")
        status = call_api(url, "POST", READ_PATH, {"cursor": cursor})[0]
        print("status after the restore:", status)
        if status in (400, 410):
            return None
        event_count = len(read_feed(url, "audit", cursor)[0])
        if event_count != expected_count:
            return f"the cursor is caught_up after {event_count} of {expected_count} events"
    return None


run_reproduction(main)
