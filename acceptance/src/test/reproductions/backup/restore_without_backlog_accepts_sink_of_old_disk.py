"""operations-33 (K4, O6): a restore without undelivered events accepts a sink that lacks events of
the backup, if that sink has since received other events from a start on old disks.

After the backup, the node and the queue both return to an earlier state, and deliver further than
the backup's end. The backup is then restored. Its consumer must become `failed`, as it does if the
backup has one undelivered event. --control gives the backup that event.
"""

import shutil

from operations_support import (
    Deployment,
    call_checked,
    run_checked,
    wait_for_green,
    write_documents,
)
from restore_support import SOLE_SHARD_SETTINGS, replace_by_restore, wait_for_final_status

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def deliver_listings(url, prefix, count):
    write_documents(url, "listings", [(f"{prefix}{number}", {}) for number in range(count)])
    wait_until(
        lambda: not call_checked(url, "POST", "/_feed/audit/_read", {})["events"],
        30,
        "logged acknowledgement",
    )


def main():
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(9)
        url, backup_directory = node.url, deployment.directory / "backup"
        old_disks = {
            server: deployment.directory / f"old-{server.name}" for server in (node, queue)
        }
        sink = {"type": "queue", "url": queue.url, "topic": "audit"}
        call_checked(url, "PUT", "/listings", {"settings": SOLE_SHARD_SETTINGS})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        deliver_listings(url, "initial", 1)
        for server, old_disk in old_disks.items():
            server.stop()
            shutil.copytree(server.data_directory, old_disk)
        queue.start()
        wait_for_green([node.start()])
        deliver_listings(url, "A", 10)
        queue.stop()
        if CONTROL:
            write_documents(url, "listings", [("undelivered", {})])
        run_checked("backup", backup_directory, "--url", url)

        for server, old_disk in old_disks.items():
            server.stop()
            shutil.rmtree(server.data_directory)
            old_disk.rename(server.data_directory)
        queue.start()
        wait_for_green([node.start_trusted()])
        deliver_listings(url, "B", 20)

        replace_by_restore(url, backup_directory)
        write_documents(url, "listings", [("later", {})])
        status = wait_for_final_status(url, "audit")
        print(f"state: {status['state']}; last_error: {status.get('last_error')}")
        call_checked(url, "GET", "/listings/_doc/A0")
        events = call_checked(queue.url, "GET", "/topics/audit/events")["events"]
        event_count = sum(event.get("event", event)["id"].startswith("A") for event in events)
        if status["state"] != "failed" and event_count != 10:
            return (
                f"the consumer is {status['state']} with a lag of 0, and its sink has the events "
                f"of {event_count} of 10 restored documents"
            )
    return None


run_reproduction(main)
