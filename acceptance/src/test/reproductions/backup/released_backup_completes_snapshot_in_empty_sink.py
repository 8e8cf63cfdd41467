"""feed-26 (F11, F12, F13): after the restore of a backup by the previous release, a snapshot
consumer accepts an empty sink, and reports its snapshot as completed with a lag of 0.

With --control, the current release makes the backup.
"""

import os
import time

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction, wait_until

SOURCE_EXECUTABLE = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]


def main() -> str | None:
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1, executable=SOURCE_EXECUTABLE)
        queue, directory = deployment.start_queue(5), deployment.directory / "backup"
        call_checked(source.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        write_documents(source.url, "listings", ((f"L{number}", {}) for number in range(100)))
        sink = {"type": "queue", "url": queue.url, "topic": "mirror"}
        consumer = {"index": "listings", "start": "snapshot", "sink": sink}
        path = "/_feed/mirror"
        call_checked(source.url, "PUT", path, consumer)
        wait_until(
            lambda: call_checked(source.url, "GET", path)["snapshot"]["state"] == "completed",
            30,
            "completed snapshot",
        )
        run_checked("backup", directory, "--url", source.url, executable=SOURCE_EXECUTABLE)
        source.stop()
        queue.stop()

        queue.data_directory = deployment.directory / "empty-queue"
        queue.start().wait_for_port()
        url = deployment.form_cluster(1, 1, "target-")[0].url
        run_checked("restore", directory, "--url", url)
        call_checked(url, "POST", f"{path}/_resume")
        time.sleep(4)
        status = call_checked(url, "GET", path)
        event_count = call_checked(queue.url, "GET", "/topics/mirror")["next_offset"]
        if event_count < 100 and status.get("snapshot", {}).get("state") == "completed":
            return (
                f"the consumer is {status['state']} with a lag of {status['lag_events']} and a "
                f"completed snapshot, but the sink has {event_count} of 100 copies"
            )
    return None


run_reproduction(main)
