"""B5, K4: a restored push consumer continues a sink that lacks events before its restored ones.

The queue is restored from an earlier time than the cluster. The consumer must become `failed`, but
delivers across the gap. In the control, the queue keeps its data.
"""

import shutil

from backup_support import wait_for_delivery, write_listings
from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def main() -> str | None:
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(5)
        url, queue_backup = node.url, deployment.directory / "queue-backup"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        sink = {"type": "queue", "url": queue.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        write_listings(url, "A")
        wait_for_delivery(url)
        queue.stop()
        shutil.copytree(queue.data_directory, queue_backup)
        queue.start().wait_for_port()
        write_listings(url, "B")
        wait_for_delivery(url)
        wait_until(
            lambda: not call_checked(url, "POST", "/_feed/pricing/_read", {})["events"],
            30,
            "logged acknowledgement",
        )
        queue.stop()
        write_listings(url, "C")

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings")
        if not CONTROL:
            queue.data_directory = queue_backup
        queue.start().wait_for_port()
        run_checked("restore", backup_directory, "--url", url)
        call_checked(url, "POST", "/_feed/pricing/_resume")
        try:
            state = wait_for_delivery(url)
        except TimeoutError:
            state = call_checked(url, "GET", "/_feed/pricing")["state"]
            return f"after 30 s, the consumer is {state}, expected failed"
        event_count = call_checked(queue.url, "GET", "/topics/pricing")["next_offset"]
        if state != "failed" and event_count != 300:
            return f"the consumer is {state} with a lag of 0, and {event_count} of 300 events"
    return None


run_reproduction(main)
