"""feed-27 (B2, B5, K4): a restore accepts a sink without tokens that its source would refuse, and
skips saved writes.

The queue of the previous release is down while the node starts from an old disk, saves 100 writes
and is backed up. With --moved, the queue runs and is refused, but gets a new address after the
restore. --control omits the backup and restore, and the source refuses the sink.
"""

import os
import shutil
import sys
import time

from backup_support import wait_for_delivery, write_listings
from operations_support import (
    Deployment,
    call_checked,
    run_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction

IS_MOVED = "--moved" in sys.argv


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1)
        queue = deployment.start_queue(5, os.environ["PREVIOUS_CEDARLINE"])
        url, old_disk = node.url, deployment.directory / "old-disk"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        sink = {"type": "queue", "url": queue.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        write_listings(url, "A")
        wait_for_delivery(url)
        node.stop()
        shutil.copytree(node.data_directory, old_disk)
        wait_for_green([node.start()])
        write_listings(url, "B")
        wait_for_delivery(url)
        node.stop()
        if not IS_MOVED:
            queue.stop()
        shutil.rmtree(node.data_directory)
        old_disk.rename(node.data_directory)
        wait_for_green([node.start_trusted()])
        write_listings(url, "C")

        if not CONTROL:
            backup_directory = deployment.directory / "backup"
            run_checked("backup", backup_directory, "--url", url)
            for path in ("/_feed/pricing", "/listings"):
                call_checked(url, "DELETE", path)
            run_checked("restore", backup_directory, "--url", url)
        if IS_MOVED:
            queue.stop()
            queue.slot = 6
            call_checked(url, "PUT", "/_feed/pricing/_sink", {**sink, "url": queue.url})
        queue.start().wait_for_port()
        call_checked(url, "POST", "/_feed/pricing/_resume")
        time.sleep(2)
        state = wait_for_delivery(url)
        events = call_checked(queue.url, "GET", "/topics/pricing/events")["events"]
        event_count = sum(event["id"].startswith("C") for event in events)
        print(f"state: {state}")
        if state != "failed" and event_count != 100:
            return f"the consumer is {state} with a lag of 0 and {event_count} of 100 saved writes"
    return None


run_reproduction(main)
