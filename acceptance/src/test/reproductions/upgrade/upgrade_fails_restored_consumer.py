"""Upgrade: a push consumer that release 0.4.0 restored, and that has delivered since, becomes
`failed` after the upgrade if one of its shards has had no write yet.

The source had restarted after its backup. --control restarts release 0.4.0 instead of upgrading.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    run_checked,
    wait_for_green,
    write_documents,
)
from restore_support import wait_for_final_status

from cluster import CONTROL, run_reproduction

RELEASED = os.environ["CEDARLINE_0_4_0"]


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1, executable=RELEASED)
        queue, backup = deployment.start_queue(9), deployment.directory / "backup"

        def write_and_wait(node, count):
            write_documents(node.url, "listings", [(f"L{number}", {}) for number in range(count)])
            status = wait_for_final_status(node.url, "audit")
            event_count = call_checked(queue.url, "GET", "/topics/audit")["next_offset"]
            print(
                f"{status['state']}, lag {status['lag_events']}, {event_count} events in the sink"
            )
            return status

        settings = {"number_of_shards": 2, "number_of_replicas": 0}
        sink = {"type": "queue", "url": queue.url, "topic": "audit"}
        call_checked(source.url, "PUT", "/listings", {"settings": settings})
        call_checked(source.url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        write_and_wait(source, 20)
        run_checked("backup", backup, "--url", source.url, executable=RELEASED)
        source.stop()
        wait_for_green([source.start()])
        write_and_wait(source, 20)
        source.stop()
        (target,) = deployment.form_cluster(1, 1, "target-", executable=RELEASED)
        run_checked("restore", backup, "--url", target.url, executable=RELEASED)
        call_checked(target.url, "POST", "/_feed/audit/_resume")
        if write_and_wait(target, 1)["state"] != "running":
            raise RuntimeError("release 0.4.0 has refused the sink")
        target.stop()
        target.executable = RELEASED if CONTROL else CURRENT_EXECUTABLE
        wait_for_green([target.start()])
        status = write_and_wait(target, 20)
        if status["state"] == "failed":
            return f"the consumer has failed: {status['last_error']}"
    return None


run_reproduction(main)
