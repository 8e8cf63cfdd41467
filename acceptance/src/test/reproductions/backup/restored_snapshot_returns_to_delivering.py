"""feed-24 (F1, F11, F12): the completed snapshot of a restored, resumed consumer is `delivering`
again after a leader change while its sink is down. A backup in that time loses the consumer's
start, so that after its restore the usual PUT gets 409, and an empty sink is accepted without the
copies.

--control omits the restart of the node.
"""

import time

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    run_checked,
    wait_for_green,
    write_documents,
)

from cluster import CONTROL, run_reproduction, wait_until


def get_snapshot_state(url: str) -> str:
    return call_checked(url, "GET", "/_feed/mirror")["snapshot"]["state"]


def replace_index(deployment: Deployment, url: str, backup_name: str) -> None:
    run_checked("backup", deployment.directory / backup_name, "--url", url)
    call_checked(url, "DELETE", "/_feed/mirror")
    call_checked(url, "DELETE", "/listings")
    run_checked("restore", deployment.directory / backup_name, "--url", url)
    call_checked(url, "POST", "/_feed/mirror/_resume")


def main() -> str | None:
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(5)
        url = node.url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        write_documents(url, "listings", ((f"L{number}", {}) for number in range(100)))
        sink = {"type": "queue", "url": queue.url, "topic": "mirror"}
        consumer = {"index": "listings", "start": "snapshot", "sink": sink}
        call_checked(url, "PUT", "/_feed/mirror", consumer)
        wait_until(lambda: get_snapshot_state(url) == "completed", 30, "completed snapshot")
        replace_index(deployment, url, "backup-1")
        call_checked(url, "PUT", "/listings/_doc/L1", {"price": 2})
        wait_until(lambda: get_snapshot_state(url) == "completed", 30, "accepted sink")
        time.sleep(3)

        queue.stop()
        if not CONTROL:
            node.stop()
            wait_for_green([node.start().wait_for_port()])
        snapshot_state = get_snapshot_state(url)
        replace_index(deployment, url, "backup-2")
        put_status = call_api(url, "PUT", "/_feed/mirror", consumer)[0]
        queue.data_directory = deployment.directory / "empty-queue"
        queue.start().wait_for_port()
        time.sleep(5)
        status = call_checked(url, "GET", "/_feed/mirror")
        if (put_status, status["state"]) != (200, "failed"):
            return (
                f"the completed snapshot became {snapshot_state}; after the next restore, the "
                "PUT got "
                f"{put_status}, and an empty sink is {status['state']} with a lag of "
                f"{status['lag_events']}"
            )
    return None


run_reproduction(main)
