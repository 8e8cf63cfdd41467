"""feed-23 (F8, F9): after a restore, a slice that continues an unsliced cursor gets a 410 because
another slice has committed, although all of its own events were restored.

--control omits the other slice's commit.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

READ_PATH = "/_feed/audit/_read"


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_documents(url, "listings", ((f"A{number}", {}) for number in range(100)))
        cursor = read_feed(url, "audit")[1]
        write_documents(url, "listings", ((f"B{number}", {}) for number in range(100)))
        requests = [{"cursor": cursor, "slice": {"id": number, "max": 2}} for number in range(2)]
        page = call_checked(url, "POST", READ_PATH, requests[0])
        if not CONTROL:
            call_checked(url, "POST", "/_feed/audit/_commit", {"cursor": page["cursor"]})
        expected_events = call_checked(url, "POST", READ_PATH, requests[1])["events"]

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url)
        call_checked(url, "POST", "/_feed/audit/_resume")
        status, response = call_api(url, "POST", READ_PATH, requests[1])
        if status != 200 or len(response["events"]) != len(expected_events):
            page = call_checked(url, "POST", READ_PATH, {"slice": requests[1]["slice"]})
            return (
                f"slice 1 got {status} instead of its {len(expected_events)} events; a read "
                "without "
                f"the cursor has {len(page['events'])}"
            )
    return None


run_reproduction(main)
