"""W22, W23, W24: after a restore, the advised repetition of a `_delete_by_query` with `max_docs=10`
deletes 300 documents, of which 290 did not match at its start, and reports `deleted: 10`.

During the backup, and after it has read them, 290 listings are renewed. Then the task deletes the
10 that are still stale. A proxy delays the last request of the backup, as further pages of a large
index would. --control renews the listings before the backup.
"""

from backup_proxy_support import PROXY_PORT, start_proxy
from by_query_support import create_index, describe_counts, list_matching_ids
from operations_support import run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction, send_checked, send_request, start_single_node

IDS = [f"L{number:03}" for number in range(300)]
RENEWED_IDS = IDS[:290]
BODY = {"query": {"term": {"status": "stale"}}, "max_docs": 10}
HEADERS = {"Idempotency-Key": "purge-stale"}


def main():
    with start_single_node() as cluster:
        url = cluster.urls[0]
        create_index(url, "listings", {"properties": {"status": {"type": "keyword"}}})
        index_documents(url, "listings", {each: {"status": "stale"} for each in IDS})
        responses = []

        def renew_listings():
            index_documents(url, "listings", {each: {"status": "active"} for each in RENEWED_IDS})

        def delete_stale_listings():
            responses.append(send_request(url, "POST", "/listings/_delete_by_query", BODY, HEADERS))

        def write_during_backup():
            if not CONTROL:
                renew_listings()
            delete_stale_listings()

        if CONTROL:
            renew_listings()
        start_proxy(url, write_during_backup)
        directory = cluster.directory / "backup"
        run_checked("backup", directory, "--url", f"http://127.0.0.1:{PROXY_PORT}")
        if list_matching_ids(url, "listings", {"match_all": {}}) != set(RENEWED_IDS):
            raise RuntimeError(f"the first request got {responses}")
        send_checked(url, "DELETE", "/listings")
        print(run_checked("restore", directory, "--url", url))
        delete_stale_listings()
        remaining_ids = list_matching_ids(url, "listings", {"match_all": {}})
        if remaining_ids >= set(RENEWED_IDS):
            return None
        status, response = responses[-1]
        return (
            f"max_docs=10 deleted {len(IDS) - len(remaining_ids)} documents, of which "
            f"{len(set(RENEWED_IDS) - remaining_ids)} did not match at the task's start; the "
            f"response is {status} {describe_counts(response)}"
        )


run_reproduction(main)
