"""W23, W24: `_cancel` of a restored task that awaits its retry gets a 200, but has no effect.

A mistaken `_delete_by_query` is running at a backup. The operator restores the index, and cancels
the restored task. The client's retry then deletes all remaining matches. --control cancels before
the backup.
"""

from by_query_support import count_documents, create_index, describe_counts
from operations_support import call_api, call_checked, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, start_single_node


def delete_listings(url, parameters=""):
    path = f"/listings/_delete_by_query?{parameters}"
    return call_api(url, "POST", path, {"query": {"match_all": {}}}, {"Idempotency-Key": "mistake"})


def cancel_tasks(url):
    """Returns whether the cluster has acknowledged the cancellation of every task."""
    return all(
        call_api(url, "POST", f"/_tasks/{task['id']}/_cancel?wait_for_completion=true")[0] == 200
        for task in call_checked(url, "GET", "/_tasks")["tasks"]
    )


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings")
        index_documents(url, "listings", {f"L{n}": {"price": n} for n in range(500)})
        delete_listings(url, "wait_for_completion=false&scroll_size=10&requests_per_second=0.01")
        if CONTROL:
            cancel_tasks(url)
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", url)
        cancel_tasks(url)
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", directory, "--url", url)
        if not cancel_tasks(url):
            return None
        restored_count = count_documents(url, "listings")
        status, response = delete_listings(url)
        remaining_count = count_documents(url, "listings")
        if remaining_count == restored_count:
            return None
        return (
            f"after an acknowledged cancellation, the retry got {status} "
            f"{describe_counts(response)}; {remaining_count} of {restored_count} documents remain"
        )


run_reproduction(main)
