"""W21, W23: a keyed `_delete_by_query` on two indices runs while a backup copies the first. The
indices are restored one after the other with `--index`. The advised repetition gets a 200 with
`deleted: 200`, but all 100 matches of the first index remain.

A proxy delays one request of the backup, as further pages of a large index would. --control
restores both indices with one command, and gets the documented 409.
"""

from backup_proxy_support import PROXY_PORT, start_proxy
from by_query_support import (
    create_index,
    describe_counts,
    is_refused_after_restore,
    list_matching_ids,
)
from operations_support import Deployment, call_api, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction

INDICES = ["listings-1", "listings-2"]
QUERY = {"term": {"seller": 42}}


def delete_listings(url):
    headers = {"Idempotency-Key": "ban-seller-42"}
    return call_api(url, "POST", "/listings-*/_delete_by_query", {"query": QUERY}, headers)


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1)
        for index in INDICES:
            create_index(source.url, index)
            documents = {f"L{n}": {"seller": 41 + n % 2} for n in range(200)}
            index_documents(source.url, index, documents)
        start_proxy(source.url, lambda: delete_listings(source.url))
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", f"http://127.0.0.1:{PROXY_PORT}")
        if list_matching_ids(source.url, "listings-*", QUERY):
            raise RuntimeError("the first deletion left matches")
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        for names in [",".join(INDICES)] if CONTROL else INDICES:
            print(run_checked("restore", directory, "--url", target.url, "--index", names))
        status, response = delete_listings(target.url)
        counts = {index: len(list_matching_ids(target.url, index, QUERY)) for index in INDICES}
        if is_refused_after_restore(status, response):
            return None
        if status == 200 and not any(counts.values()):
            return None
        return f"the response is {status} {describe_counts(response)}; matches remain: {counts}"


run_reproduction(main)
