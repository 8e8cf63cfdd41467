"""B5, F7, F8, O6: a restored consumer accepts a cursor from before its restored events.

The consumer's database is restored from an earlier time than the cluster. Its cursor precedes
events that were committed before the backup, which the backup therefore lacks. The read must fail,
but skips them and is `caught_up`. In the control, the cursor is the committed one. With
`--previous`, PREVIOUS_CEDARLINE runs the same steps.
"""

import os
import sys

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE


def write_listings(url: str, prefix: str, count: int) -> set[str]:
    document_ids = {f"{prefix}{number}" for number in range(count)}
    write_documents(url, "listings", ((each, {"price": 1}) for each in document_ids))
    return document_ids


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        url = node.url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_listings(url, "A", 100)
        cursor = read_feed(url, "audit", commits=True)[1]
        expected_ids = write_listings(url, "B", 100)
        committed_cursor = read_feed(url, "audit", cursor, commits=True)[1]
        if CONTROL:
            cursor, expected_ids = committed_cursor, set()
        expected_ids |= write_listings(url, "C", 1)

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url, executable=EXECUTABLE)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        print(run_checked("restore", backup_directory, "--url", url, executable=EXECUTABLE))
        call_checked(url, "POST", "/_feed/audit/_resume")

        status = call_api(url, "POST", "/_feed/audit/_read", {"cursor": cursor})[0]
        print(f"the first read got {status}")
        if status in (400, 410):
            return None
        events = read_feed(url, "audit", cursor, commits=True)[0]
        if missing_ids := expected_ids - {event["id"] for event in events}:
            consumer = call_checked(url, "GET", "/_feed/audit")
            return (
                f"the read is caught_up without {len(missing_ids)} of the {len(expected_ids)} "
                f"events after its cursor; the consumer is {consumer['state']} with a lag of "
                f"{consumer['lag_events']}"
            )
    return None


run_reproduction(main)
