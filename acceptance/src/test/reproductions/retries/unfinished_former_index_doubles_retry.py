"""operations-63 (B2, H11, O5): a restore of all indices is interrupted, and the write index is then
restored first with --index. A retry with a UUIDv7 key that the former write index saved is applied
again.

--control leaves out the interrupted run.
"""

import os
import time
import uuid

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    interrupt_restore,
    read_feed,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def create_uuid7_key():
    value = (int(time.time() * 1000) << 80) | int.from_bytes(os.urandom(10), "big")
    value = (value & ~(0xF << 76) | 7 << 76) & ~(3 << 62) | 2 << 62
    return {"Idempotency-Key": str(uuid.UUID(int=value))}


def main():
    with Deployment() as deployment:
        source = deployment.form_cluster(1)[0].url
        target = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")[0].url
        call_checked(source, "PUT", "/archive", {})
        write_documents(source, "archive", ((f"A{n}", {"price": n}) for n in range(20000)))
        call_checked(source, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        call_checked(source, "PUT", "/listings-2", {})
        call_checked(source, "PUT", "/_feed/audit", {"index": "listings-2"})
        keys = [create_uuid7_key() for _ in range(3)]

        def send_write(url, number):
            path = f"/listings/_doc/L{number}?timeout=5s"
            return call_api(url, "PUT", path, {"price": 10}, keys[number])

        first_event_ids = [send_write(source, number)[1]["_event_id"] for number in range(3)]
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        call_checked(source, "POST", "/_aliases", {"actions": actions})
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source)
        if not CONTROL:
            process = start_command("restore", directory, "--url", target, "--threads", 1)
            interrupt_restore(process, target, "listings-2")
            finish_command(process)
        run_checked("restore", directory, "--url", target, "--index", "listings-2")
        call_checked(target, "POST", "/_feed/audit/_resume")
        violations = []

        def check_retry(number, stage):
            status, response = send_write(target, number)
            result = response.get("_event_id") or response["error"]["type"]
            print(f"{stage}: {status} {result}")
            if status < 300 and result != first_event_ids[number]:
                violations.append(
                    f"{stage}: {status} from {response['_index']} with a new event id"
                )

        check_retry(0, "after the restore of listings-2")
        if not CONTROL:
            print("deletion:", call_api(target, "DELETE", "/listings-1"))
        check_retry(1, "without listings-1")
        run_checked("restore", directory, "--url", target, "--index", "listings-1")
        check_retry(2, "after the restore of listings-1")
        if violations:
            return f"{violations}; the feed has {len(read_feed(target, 'audit')[0])} new events"


if __name__ == "__main__":
    run_reproduction(main)
