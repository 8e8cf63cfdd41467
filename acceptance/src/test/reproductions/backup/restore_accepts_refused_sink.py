"""B2, B5, K4, F8: a restore accepts a sink and a pull cursor that were refused, and skips events.

A node starts from an old disk, so both positions follow lost events and are refused. The backup
has the 100 events that were saved since. After its restore, both consumers skip them without an
error. --control restarts the node on its current disk.
"""

import shutil

from backup_support import wait_for_delivery, write_listings
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main() -> str | None:
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(5)
        url, old_disk = node.url, deployment.directory / "old-disk"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        sink = {"type": "queue", "url": queue.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_listings(url, "A")
        wait_for_delivery(url)
        node.stop()
        shutil.copytree(node.data_directory, old_disk)
        wait_for_green([node.start()])
        write_listings(url, "B")
        wait_for_delivery(url)
        body = {"cursor": read_feed(url, "audit")[1]}
        node.stop()
        if not CONTROL:
            shutil.rmtree(node.data_directory)
            old_disk.rename(node.data_directory)
        wait_for_green([node.start_trusted()])
        write_listings(url, "C")
        state, status = wait_for_delivery(url), call_api(url, "POST", "/_feed/audit/_read", body)[0]
        print(f"before the restore: pricing is {state}, the cursor gets {status}")

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        for path in ("/_feed/pricing", "/_feed/audit", "/listings"):
            call_checked(url, "DELETE", path)
        print(run_checked("restore", backup_directory, "--url", url))
        call_checked(url, "POST", "/_feed/pricing/_resume")
        call_checked(url, "POST", "/_feed/audit/_resume")
        events_by_consumer = {}
        if wait_for_delivery(url) != "failed":
            page = call_checked(queue.url, "GET", "/topics/pricing/events")
            events_by_consumer["pricing"] = page["events"]
        status, page = call_api(url, "POST", "/_feed/audit/_read", body)
        if status == 200:
            events_by_consumer["audit"] = read_feed(url, "audit", body["cursor"])[0]
        counts = {
            name: sum(event["id"].startswith("C") for event in events)
            for name, events in events_by_consumer.items()
        }
        if any(count != 100 for count in counts.values()):
            return f"consumers are caught up without an error, with {counts} of 100 saved writes"
    return None


run_reproduction(main)
