"""U3 (B2, O6): a source cluster that starts again after its restore has delivered the undelivered
events delivers them to the same sink a second time.

The two clusters never run together. The sink has the restore's marker, so the source could refuse.
--control lets the source deliver before the restore, which then skips those events.
"""

from operations_support import (
    Deployment,
    call_checked,
    run_checked,
    wait_for_green,
    write_documents,
)
from restore_support import SOLE_SHARD_SETTINGS, wait_for_final_status

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        (source,), queue = deployment.form_cluster(1), deployment.start_queue(9)
        backup_directory = deployment.directory / "backup"
        sink = {"type": "queue", "url": queue.url, "topic": "audit"}
        call_checked(source.url, "PUT", "/listings", {"settings": SOLE_SHARD_SETTINGS})
        call_checked(source.url, "PUT", "/_feed/audit", {"index": "listings", "sink": sink})
        queue.stop()
        write_documents(source.url, "listings", [(f"L{number}", {}) for number in range(10)])
        run_checked("backup", backup_directory, "--url", source.url)
        source.kill()
        queue.start()

        def run_source():
            wait_for_green([source.start()])
            print(f"source: {wait_for_final_status(source.url, 'audit')['state']}")
            source.stop()

        if CONTROL:
            run_source()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")
        run_checked("restore", backup_directory, "--url", target.url)
        call_checked(target.url, "POST", "/_feed/audit/_resume")
        print(f"restore: {wait_for_final_status(target.url, 'audit')['state']}")
        target.stop()
        if not CONTROL:
            run_source()
        events = call_checked(queue.url, "GET", "/topics/audit/events")["events"]
        event_ids = [event.get("event", event)["event_id"] for event in events]
        if len(event_ids) != 10:
            return f"10 writes gave {len(event_ids)} events, with {len(set(event_ids))} event ids"
    return None


run_reproduction(main)
