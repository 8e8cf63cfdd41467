"""clients-55 (B2, B5, K4, F8): a backup and restore make a refused cursor valid. The sink and the
pull client then skip saved events that the backup holds.

A start from an old disk makes both cursors invalid. --control omits the backup and the restore.
"""

import shutil

from backup_support import wait_for_delivery, write_listings
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    trust_copied_disk,
    wait_for_green,
)

from cluster import CONTROL, run_reproduction


def main() -> str | None:
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(5)
        url, old_disk = node.url, deployment.directory / "old-disk"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        sink = {"type": "queue", "url": queue.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_listings(url, "copied")
        node.stop()
        shutil.copytree(node.data_directory, old_disk)
        wait_for_green([node.start()])
        write_listings(url, "lost")
        wait_for_delivery(url)
        cursor = read_feed(url, "audit")[1]
        node.stop()
        shutil.rmtree(node.data_directory)
        old_disk.rename(node.data_directory)
        node.start().wait_for_port()
        trust_copied_disk(node)
        wait_for_green([node])
        write_listings(url, "new")
        print("before the backup:", wait_for_delivery(url))

        if not CONTROL:
            backup_directory = deployment.directory / "backup"
            run_checked("backup", backup_directory, "--url", url)
            for path in ("/_feed/pricing", "/_feed/audit", "/listings"):
                call_checked(url, "DELETE", path)
            print(run_checked("restore", backup_directory, "--url", url))
            for name in ("pricing", "audit"):
                call_checked(url, "POST", f"/_feed/{name}/_resume")

        violations = []
        if (state := wait_for_delivery(url)) != "failed":
            events = call_checked(queue.url, "GET", "/topics/pricing/events")["events"]
            new_count = sum(event["id"].startswith("new") for event in events)
            if new_count < 100:
                violations.append(f"the sink is {state} with {new_count} of 100 new events")
        status, page = call_api(url, "POST", "/_feed/audit/_read", {"cursor": cursor})
        if status == 200 and len(page["events"]) < 100:
            violations.append(f"the refused cursor got {len(page['events'])} of 100 new events")
        return "; ".join(violations) or None


run_reproduction(main)
