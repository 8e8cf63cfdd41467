"""B2, O6: cursors from after a backup need no `_resolve` if no leader was elected in between.

The checked histories adopt cursors after their faults, so they cannot notice a needless refusal.
A sink and a pull consumer pass the backup's end here. Each must then get every later write once.
--control takes the backup after they have read.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)
from restore_support import SOLE_SHARD_SETTINGS, wait_for_final_status

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def write_listings(url: str, prefix: str) -> list[str]:
    ids = [f"{prefix}{number}" for number in range(10)]
    write_documents(url, "listings", [(each, {}) for each in ids])
    return ids


def main() -> str | None:
    with Deployment() as deployment:
        (node,), queue = deployment.form_cluster(1), deployment.start_queue(9)
        url, backup_directory = node.url, deployment.directory / "backup"
        sink = {"type": "queue", "url": queue.url, "topic": "push"}
        call_checked(url, "PUT", "/listings", {"settings": SOLE_SHARD_SETTINGS})
        call_checked(url, "PUT", "/_feed/push", {"index": "listings", "sink": sink})
        call_checked(url, "PUT", "/_feed/pull", {"index": "listings"})
        call_checked(url, "POST", "/_feed/push/_pause")
        expected_ids = write_listings(url, "backlog")
        if not CONTROL:
            run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "POST", "/_feed/push/_resume")
        expected_ids += write_listings(url, "later")
        pulled_events, cursor = read_feed(url, "pull")
        wait_for_final_status(url, "push")
        if CONTROL:
            run_checked("backup", backup_directory, "--url", url)
        node.kill()

        url = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        run_checked("restore", backup_directory, "--url", url)
        for name in ("push", "pull"):
            call_checked(url, "POST", f"/_feed/{name}/_resume")
        expected_ids += write_listings(url, "restored")
        status, response = call_api(url, "POST", "/_feed/pull/_read", {"cursor": cursor})
        if status == 409:
            return f"the pull consumer's cursor is refused: {response}"
        if (push_status := wait_for_final_status(url, "push"))["state"] == "failed":
            return f"the sink's cursor is refused: {push_status}"
        pulled_events += read_feed(url, "pull", cursor)[0]
        records = call_checked(queue.url, "GET", "/topics/push/events")["events"]
        pushed_events = [record.get("event", record) for record in records]
        for name, events in (("pull", pulled_events), ("push", pushed_events)):
            if (ids := [event["id"] for event in events]) != expected_ids:
                return f"consumer [{name}] got {ids}, expected {expected_ids}"
    return None


run_reproduction(main)
