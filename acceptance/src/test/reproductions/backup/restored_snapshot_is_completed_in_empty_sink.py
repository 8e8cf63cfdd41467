"""clients-54 (F11, F12, F13, K3): after a restore, a consumer with an empty sink reports its
snapshot as completed and a lag of 0.

The cluster and the queue are both lost, and only the cluster has a backup. With --control, only the
queue is lost, and the cluster refills it.
"""

import time

from operations_support import Deployment, call_checked, run_checked, write_documents

from cluster import CONTROL, run_reproduction, wait_until

RUNS_IN_CI = True
DOCUMENT_COUNT = 100


def main() -> str | None:
    with Deployment() as deployment:
        url, queue = deployment.form_cluster(1)[0].url, deployment.start_queue(5)
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        write_documents(url, "listings", ((f"L{number}", {}) for number in range(DOCUMENT_COUNT)))
        sink = {"type": "queue", "url": queue.url, "topic": "mirror"}
        consumer = {"index": "listings", "start": "snapshot", "sink": sink}
        call_checked(url, "PUT", "/_feed/mirror", consumer)
        wait_until(
            lambda: call_checked(url, "GET", "/_feed/mirror")["snapshot"]["state"] == "completed",
            30,
            "completed snapshot",
        )
        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)

        queue.stop()
        queue.data_directory = deployment.directory / "empty-queue"
        if not CONTROL:
            call_checked(url, "DELETE", "/_feed/mirror")
            call_checked(url, "DELETE", "/listings")
            run_checked("restore", backup_directory, "--url", url)
        queue.start().wait_for_port()
        call_checked(url, "PUT", "/_feed/mirror", consumer)
        call_checked(url, "POST", "/_feed/mirror/_resume")
        time.sleep(8)

        status = call_checked(url, "GET", "/_feed/mirror")
        event_count = call_checked(queue.url, "GET", "/topics/mirror")["next_offset"]
        if event_count < DOCUMENT_COUNT and status.get("snapshot", {}).get("state") == "completed":
            return (
                f"the consumer is {status['state']} with a lag of {status['lag_events']} and "
                f"snapshot {status['snapshot']}, but the sink has {event_count} of "
                f"{DOCUMENT_COUNT} copies"
            )
    return None


run_reproduction(main)
