"""clients-51 (B5, K4, F8): if a consumer had no lag at the backup, its restore accepts a sink that
lacks acknowledged events, and an old pull cursor gets the 400 that tells clients to discard it.

The queue and the pull client return from an earlier time than the cluster. docs/backup.md promises
`failed` and a 410. With --control, both consumers lag by one event at the backup.
"""

import shutil

from backup_support import wait_for_delivery, write_listings
from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction, send_request, wait_until


def consume_events(url: str) -> str:
    """Waits until both consumers have acknowledged every event, and returns the pull cursor."""
    wait_until(
        lambda: not call_checked(url, "POST", "/_feed/pricing/_read", {})["events"],
        30,
        "logged acknowledgement",
    )
    cursor = call_checked(url, "POST", "/_feed/audit/_read", {})["cursor"]
    call_checked(url, "POST", "/_feed/audit/_commit", {"cursor": cursor})
    return cursor


def main() -> str | None:
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(5)
        url, queue_backup = node.url, deployment.directory / "queue-backup"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        sink = {"type": "queue", "url": queue.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_listings(url, "A")
        old_cursor = consume_events(url)
        queue.stop()
        shutil.copytree(queue.data_directory, queue_backup)
        queue.start().wait_for_port()
        write_listings(url, "B")
        consume_events(url)
        queue.stop()
        if CONTROL:
            write_listings(url, "lag", 1)

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        for path in ("/_feed/pricing", "/_feed/audit", "/listings"):
            call_checked(url, "DELETE", path)
        queue.data_directory = queue_backup
        queue.start().wait_for_port()
        print(run_checked("restore", backup_directory, "--url", url))
        for name in ("pricing", "audit"):
            call_checked(url, "POST", f"/_feed/{name}/_resume")
        write_listings(url, "C")

        violations = []
        state = wait_for_delivery(url)
        event_count = call_checked(queue.url, "GET", "/topics/pricing")["next_offset"]
        if state != "failed":
            violations.append(
                f"the consumer is {state} with a lag of 0, and {event_count} of 300 events"
            )
        status = send_request(url, "POST", "/_feed/audit/_read", {"cursor": old_cursor})[0]
        if status != 410:
            violations.append(f"a cursor that lacks 100 events got {status}, expected 410")
        return "; ".join(violations) or None


run_reproduction(main)
