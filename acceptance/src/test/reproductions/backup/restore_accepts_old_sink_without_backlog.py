"""B5, K4: a restored consumer that had no backlog continues a sink that predates the backup.

The queue's backup is older than the cluster's, at which the consumer had caught up. After both are
restored, the consumer must become `failed` (docs/backup.md#undelivered-events), but it delivers
across the gap. --control leaves one event undelivered at the cluster's backup.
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
        if CONTROL:
            write_listings(url, "undelivered", 1)

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/pricing")
        call_checked(url, "DELETE", "/listings")
        queue.data_directory = queue_backup
        queue.start().wait_for_port()
        print(run_checked("restore", backup_directory, "--url", url))
        call_checked(url, "POST", "/_feed/pricing/_resume")
        write_listings(url, "C")
        state = wait_for_delivery(url)
        event_count = call_checked(queue.url, "GET", "/topics/pricing")["next_offset"]
        print(f"state: {state}, events in the sink: {event_count}")
        if state != "failed":
            return f"the consumer is {state} with a lag of 0, and {event_count} of 300 events"
    return None


run_reproduction(main)
