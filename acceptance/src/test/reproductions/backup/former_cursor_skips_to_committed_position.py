"""clients-53 (B5, F8): a restored consumer reads a cursor from before the restore as "the committed
position". Once a commit has moved that, the cursor skips retained events with a 200.

The client's database returns to its state from before the restore. With --control, it returns to
its state one event later, whose cursor the restored consumer has issued.
"""

from backup_support import write_listings
from operations_support import Deployment, call_checked, run_checked

from cluster import CONTROL, run_reproduction, send_request

READ_PATH = "/_feed/audit/_read"


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_listings(url, "A")
        cursor = call_checked(url, "POST", READ_PATH, {})["cursor"]
        call_checked(url, "POST", "/_feed/audit/_commit", {"cursor": cursor})
        write_listings(url, "B")

        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url)
        call_checked(url, "POST", "/_feed/audit/_resume")
        write_listings(url, "C")
        if CONTROL:
            request = {"cursor": cursor, "max_events": 1}
            cursor = call_checked(url, "POST", READ_PATH, request)["cursor"]

        first_page = call_checked(url, "POST", READ_PATH, {"cursor": cursor})
        call_checked(url, "POST", "/_feed/audit/_commit", {"cursor": first_page["cursor"]})
        status, second_page = send_request(url, "POST", READ_PATH, {"cursor": cursor})
        if status == 410 or second_page["events"] == first_page["events"]:
            return None
        return (
            f"after a later commit, the cursor got {len(second_page['events'])} of its "
            f"{len(first_page['events'])} events, with caught_up {second_page['caught_up']}"
        )


run_reproduction(main)
