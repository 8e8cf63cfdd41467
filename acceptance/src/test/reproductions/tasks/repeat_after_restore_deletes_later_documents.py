"""W22, W23: after a restore, a keyed `_delete_by_query` deletes documents written after its
request.

During the task, a seller edits a match, which the task counts as a conflict and leaves. After the
task, the seller creates a listing. The backup holds both, and all deletions of the task. The
repeated request, which docs/by-query.md prescribes after a restore, deletes both listings.
--control repeats the request without the restore.
"""

from by_query_support import create_index, describe_counts, finish_throttled_task, list_matching_ids
from history_support import create_uuid7
from operations_support import run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
BODY = {"query": {"term": {"seller_id": 42}}, "conflicts": "proceed"}
PATH = "/listings/_delete_by_query"
EXPECTED_IDS = {"L19", "new"}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        index_documents(
            url, "listings", {f"L{number:02}": {"seller_id": 42} for number in range(20)}
        )
        headers = {"Idempotency-Key": create_uuid7()}
        parameters = "wait_for_completion=false&scroll_size=10&requests_per_second=0.1"
        task = send_request(url, "POST", f"{PATH}?{parameters}", BODY, headers)[1]["task"]
        send_checked(url, "POST", "/listings/_update/L19?refresh=true", {"doc": {"price": 5}})
        response = finish_throttled_task(url, task)
        send_checked(url, "PUT", "/listings/_doc/new", {"seller_id": 42})
        if list_matching_ids(url, "listings", BODY["query"]) != EXPECTED_IDS:
            raise RuntimeError(f"the first task ended with {response}")
        run_checked("backup", cluster.directory / "backup", "--url", url)
        if not CONTROL:
            send_checked(url, "DELETE", "/listings")
            run_checked("restore", cluster.directory / "backup", "--url", url)
        status, response = send_request(url, "POST", PATH, BODY, headers)
        if lost_ids := EXPECTED_IDS - list_matching_ids(url, "listings", BODY["query"]):
            return (
                f"the repeated request deleted {sorted(lost_ids)}, which were written after the "
                f"first request; status {status}, {describe_counts(response)}"
            )
        return None


run_reproduction(main)
