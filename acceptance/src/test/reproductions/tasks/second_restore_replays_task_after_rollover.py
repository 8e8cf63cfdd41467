"""W21, W22: a restored `_delete_by_query` deletes documents that never matched.

The task deletes the 100 listings without `seller`, and is running at a backup. After the restore,
a rollover removes that field from the mappings, so the repetition rightly gets a 409. The next
backup holds the waiting task. Its restore advises the repetition again, which now deletes listings
that have a seller. --control rolls over with a change of another field.
"""

from by_query_support import create_index, describe_counts, list_matching_ids
from operations_support import call_api, call_checked, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, start_single_node

MAPPINGS = {
    "dynamic": False,
    "properties": {name: {"type": "keyword"} for name in ("seller", "city")},
}
QUERY = {"bool": {"must_not": {"exists": {"field": "seller"}}}}


def delete_listings(url, parameters=""):
    path = f"/listings/_delete_by_query?{parameters}"
    return call_api(url, "POST", path, {"query": QUERY}, {"Idempotency-Key": "remove-orphans"})


def replace_by_restore(url, directory):
    run_checked("backup", directory, "--url", url)
    call_checked(url, "DELETE", "/listings")
    print(run_checked("restore", directory, "--url", url))


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", MAPPINGS)
        documents = {f"L{n:04}": {"seller": "s1"} if n % 10 else {"city": "A"} for n in range(1000)}
        index_documents(url, "listings", documents)
        expected_ids = {name for name, source in documents.items() if "seller" in source}
        delete_listings(url, "wait_for_completion=false&scroll_size=50&requests_per_second=0.01")
        replace_by_restore(url, cluster.directory / "first-backup")
        properties = {"city": {"type": "text"}} if CONTROL else {"seller": None}
        cluster.run_task("/listings/_rollover", {"mappings": {"properties": properties}})
        if not CONTROL:
            print("after the rollover:", delete_listings(url))
        replace_by_restore(url, cluster.directory / "second-backup")
        status, response = delete_listings(url)
        lost_ids = expected_ids - list_matching_ids(url, "listings", {"match_all": {}})
        if not lost_ids:
            return None
        return (
            f"it got {status} {describe_counts(response)}, and deleted {len(lost_ids)} of "
            f"{len(expected_ids)} listings that never matched"
        )


run_reproduction(main)
