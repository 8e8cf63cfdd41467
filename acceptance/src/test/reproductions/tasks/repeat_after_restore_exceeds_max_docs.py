"""W23, W24, P2: after a restore, a keyed `_delete_by_query` with `max_docs` deletes that many
again.

The backup holds the 100 deletions of the completed task. The repeated request, which
docs/by-query.md prescribes after a restore, deletes 100 further documents under the same key.
--control repeats the request without the restore.
"""

from by_query_support import create_index, describe_counts, list_matching_ids
from history_support import create_uuid7
from operations_support import run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

RUNS_IN_CI = True
DOCUMENT_COUNT = 300
MAX_DOCUMENT_COUNT = 100
BODY = {"query": {"match_all": {}}, "max_docs": MAX_DOCUMENT_COUNT}


def main() -> str | None:
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        index_documents(
            url, "listings", {f"L{number:03}": {"price": 100} for number in range(DOCUMENT_COUNT)}
        )
        headers = {"Idempotency-Key": create_uuid7()}
        status, response = send_request(url, "POST", "/listings/_delete_by_query", BODY, headers)
        if status != 200 or response["deleted"] != MAX_DOCUMENT_COUNT:
            raise RuntimeError(f"the first request got {status} {response}")
        run_checked("backup", cluster.directory / "backup", "--url", url)
        if not CONTROL:
            send_checked(url, "DELETE", "/listings")
            run_checked("restore", cluster.directory / "backup", "--url", url)
        status, response = send_request(url, "POST", "/listings/_delete_by_query", BODY, headers)
        deleted_count = DOCUMENT_COUNT - len(list_matching_ids(url, "listings", BODY["query"]))
        if deleted_count == MAX_DOCUMENT_COUNT:
            return None
        return (
            f"one key with max_docs={MAX_DOCUMENT_COUNT} deleted {deleted_count} documents; the "
            f"repeated request got {status}, {describe_counts(response)}"
        )


run_reproduction(main)
