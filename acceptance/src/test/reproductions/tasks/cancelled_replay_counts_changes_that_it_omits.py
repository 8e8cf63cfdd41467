"""W21, W24: a task that is cancelled while it replays after a restore reports the changes of the
first task, which the restored index lacks.

A keyed `_delete_by_query` completes during a backup. Its repetition after the restore is throttled
and cancelled. It then answers every retry with 200 and `deleted` equal to `total`, although most
matches remain. A proxy delays the last request of the backup, as further pages of a large index
would. --control does not cancel.
"""

from backup_proxy_support import PROXY_PORT, start_proxy
from by_query_support import (
    create_index,
    describe_counts,
    finish_throttled_task,
    is_refused_after_restore,
    list_matching_ids,
)
from operations_support import call_api, call_checked, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, start_single_node

QUERY = {"term": {"seller": 42}}
MATCH_COUNT = 500
THROTTLE = "wait_for_completion=false&scroll_size=10&requests_per_second=0.01"


def delete_listings(url, parameters=""):
    path = f"/listings/_delete_by_query?{parameters}"
    return call_api(url, "POST", path, {"query": QUERY}, {"Idempotency-Key": "ban-seller-42"})


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        documents = {f"L{n:04}": {"seller": 41 + n % 2} for n in range(2 * MATCH_COUNT)}
        index_documents(url, "listings", documents)
        task = delete_listings(url, THROTTLE)[1]["task"]
        start_proxy(url, lambda: finish_throttled_task(url, task))
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", f"http://127.0.0.1:{PROXY_PORT}")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", directory, "--url", url)
        replay = delete_listings(url, THROTTLE)[1]["task"]
        if CONTROL:
            finish_throttled_task(url, replay)
        else:
            call_checked(url, "POST", f"/_tasks/{replay}/_cancel?wait_for_completion=true")
        status, response = delete_listings(url)
        remaining_count = len(list_matching_ids(url, "listings", QUERY))
        if is_refused_after_restore(status, response):
            return None
        if response["deleted"] == MATCH_COUNT - remaining_count:
            return None
        return f"it got {status} {describe_counts(response)}, but {remaining_count} matches remain"


run_reproduction(main)
