"""B5, K4: a sink with a cursor for the first of two former feeds counts as new for the second.

The cluster is backed up and restored twice, and the queue returns from before the first restore.
The consumer must become `failed`, but delivers across the gap. In the control, the queue keeps its
data.
"""

import shutil

from backup_support import write_listings
from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction, wait_until


def wait_for_acknowledgement(url: str) -> str:
    def find_final_state() -> str | None:
        consumer = call_checked(url, "GET", "/_feed/pricing")
        is_final = consumer["state"] == "failed" or (
            consumer["lag_events"] == 0
            and not call_checked(url, "POST", "/_feed/pricing/_read", {})["events"]
        )
        return consumer["state"] if is_final else None

    return wait_until(find_final_state, 30, "acknowledgement or refusal")


def main() -> str | None:
    with Deployment() as deployment:
        url, queue = deployment.form_cluster(1)[0].url, deployment.start_queue(5)
        queue_backup = deployment.directory / "queue-backup"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        sink = {"type": "queue", "url": queue.url, "topic": "pricing"}
        call_checked(url, "PUT", "/_feed/pricing", {"index": "listings", "sink": sink})
        write_listings(url, "A")
        state = wait_for_acknowledgement(url)
        for prefix in "BC":
            queue.stop()
            if prefix == "B":
                shutil.copytree(queue.data_directory, queue_backup)
            elif not CONTROL:
                queue.data_directory = queue_backup
            write_listings(url, prefix)
            run_checked("backup", deployment.directory / prefix, "--url", url)
            call_checked(url, "DELETE", "/_feed/pricing")
            call_checked(url, "DELETE", "/listings")
            queue.start().wait_for_port()
            run_checked("restore", deployment.directory / prefix, "--url", url)
            call_checked(url, "POST", "/_feed/pricing/_resume")
            state = wait_for_acknowledgement(url)
        event_count = call_checked(queue.url, "GET", "/topics/pricing")["next_offset"]
        if (CONTROL or state != "failed") and event_count != 300:
            return f"the consumer is {state}, and its sink has {event_count} of 300 events"
    return None


run_reproduction(main)
