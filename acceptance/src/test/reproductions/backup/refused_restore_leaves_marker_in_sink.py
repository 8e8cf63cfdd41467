"""J6 (O6, B5): a restore that refuses its sink still stores its marker there. The next restore
reports that restored events were already delivered, and the `skip` for that case omits them.

The queue returns to its state at the first of two backups. The second backup is refused, because
the queue lacks events. The first backup matches the queue, and must deliver its ten events.
--control restores only the first backup.
"""

import shutil

from operations_support import Deployment, call_checked, run_checked, write_documents
from restore_support import replace_by_restore, wait_for_final_status

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True


def write_listings(url, prefix):
    write_documents(url, "listings", [(f"{prefix}{number}", {}) for number in range(10)])


def wait_for_acknowledgement(url):
    wait_until(
        lambda: not call_checked(url, "POST", "/_feed/audit/_read", {})["events"],
        30,
        "logged acknowledgement",
    )


def main():
    with Deployment() as deployment:
        url, queue = deployment.form_cluster(1)[0].url, deployment.start_queue(9)
        first_backup, second_backup, queue_backup = (
            deployment.directory / name for name in ("first", "second", "queue-backup")
        )

        def count_events():
            return call_checked(queue.url, "GET", "/topics/audit")["next_offset"]

        sink = {"type": "queue", "url": queue.url, "topic": "audit"}
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_shards": 1}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        write_listings(url, "A")
        wait_for_acknowledgement(url)
        queue.stop()
        shutil.copytree(queue.data_directory, queue_backup)
        write_listings(url, "B")
        run_checked("backup", first_backup, "--url", url)
        queue.start().wait_for_port()
        wait_for_acknowledgement(url)
        queue.stop()
        write_listings(url, "C")
        run_checked("backup", second_backup, "--url", url)
        call_checked(url, "POST", "/_feed/audit/_pause")
        queue.data_directory = queue_backup
        queue.start().wait_for_port()

        if not CONTROL:
            replace_by_restore(url, second_backup)
            status = wait_for_final_status(url, "audit")
            print(f"second backup: {status['state']}: {status.get('last_error')}")
            if status["state"] != "failed" or count_events() != 10:
                raise RuntimeError("the restore of the second backup did not refuse the sink")
        replace_by_restore(url, first_backup)
        status = wait_for_final_status(url, "audit")
        print(f"first backup: {status['state']}: {status.get('last_error')}")
        if "has already delivered" in str(status.get("last_error")):
            call_checked(url, "POST", "/_feed/audit/_resolve?action=skip")
            wait_until(
                lambda: call_checked(url, "GET", "/_feed/audit")["lag_events"] == 0, 40, "skip"
            )
            return (
                "the error says that another restore has delivered restored events, but none has; "
                f"after skip, the queue has {count_events()} of 20 events"
            )
        if status["state"] != "failed" and count_events() != 20:
            return f"the queue has {count_events()} of 20 events"
    return None


run_reproduction(main)
