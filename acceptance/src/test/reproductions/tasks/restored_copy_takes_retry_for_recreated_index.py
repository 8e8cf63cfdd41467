"""W23: the retry of a `_delete_by_query` on a recreated index deletes documents of another index.

A task on `listings` runs at a backup, which is restored with `--as archive`. `listings` is then
deleted and created again. The retry must get a 422. Instead it gets a 200, leaves `listings`
unchanged, and deletes the matches of `archive`, which the request does not name. --control restores
no copy.
"""

from by_query_support import count_documents, create_index, describe_counts, finish_throttled_task
from operations_support import call_api, call_checked, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, start_single_node

QUERY = {"term": {"seller": 42}}


def delete_listings(url, parameters=""):
    path = f"/listings/_delete_by_query?{parameters}"
    return call_api(url, "POST", path, {"query": QUERY}, {"Idempotency-Key": "ban-seller-42"})


def load_listings(url):
    create_index(url, "listings")
    index_documents(url, "listings", {f"L{n}": {"seller": 41 + n % 2} for n in range(200)})


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        load_listings(url)
        throttle = "wait_for_completion=false&scroll_size=10&requests_per_second=0.01"
        task = delete_listings(url, throttle)[1]["task"]
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", url)
        finish_throttled_task(url, task)
        if CONTROL:
            create_index(url, "archive")
        else:
            run_checked("restore", directory, "--url", url, "--as", "archive")
        archived_count = count_documents(url, "archive")
        call_checked(url, "DELETE", "/listings")
        load_listings(url)
        status, response = delete_listings(url)
        lost_count = archived_count - count_documents(url, "archive")
        if status == 422 and lost_count == 0:
            return None
        return (
            f"it got {status} {describe_counts(response)}; listings keeps "
            f"{count_documents(url, 'listings', QUERY)} matches, and archive lost {lost_count}"
        )


run_reproduction(main)
