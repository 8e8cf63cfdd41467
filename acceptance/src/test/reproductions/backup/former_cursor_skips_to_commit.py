"""B5, F8: after a later commit, a cursor from before a restore skips events without an error.

A pull client continues through a restore and commits. Its database then returns to the cursor that
it had at the restore. The read must repeat the later events or get a 410, but it starts at the
committed position. --control returns to the first cursor of the restored index instead.
"""

from backup_support import write_listings
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main() -> str | None:
    with Deployment() as deployment:
        url, backup_directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_listings(url, "A")
        former_cursor = read_feed(url, "audit")[1]
        run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url)
        call_checked(url, "POST", "/_feed/audit/_resume")
        first_cursor = read_feed(url, "audit", former_cursor)[1]
        write_listings(url, "B")
        body = {"cursor": first_cursor if CONTROL else former_cursor}
        expected_count = len(read_feed(url, "audit", body["cursor"], commits=True)[0])
        status, page = call_api(url, "POST", "/_feed/audit/_read", body)
        if status != 410 and len(page["events"]) != expected_count:
            return (
                f"the cursor returned {expected_count} events before the commit, and now gets "
                f"{status} with {len(page['events'])} events and caught_up={page['caught_up']}"
            )
    return None


run_reproduction(main)
