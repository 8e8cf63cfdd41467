"""W21, W23: each of two indices has a backup of its own, and a keyed `_delete_by_query` on both
runs between the two backups. After both are restored, its retry gets a 200 with `deleted: 200`, but
all 100 matches of the first index remain.

--control runs the task after both backups.
"""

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
        for index in INDICES:
            directory = deployment.directory / f"backup-{index}"
            run_checked("backup", directory, "--url", source.url, "--index", index)
            if index == INDICES[-1 if CONTROL else 0]:
                delete_listings(source.url)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        for index in INDICES:
            run_checked("restore", deployment.directory / f"backup-{index}", "--url", target.url)
        status, response = delete_listings(target.url)
        counts = {index: len(list_matching_ids(target.url, index, QUERY)) for index in INDICES}
        if is_refused_after_restore(status, response) or status == 422:
            return None
        if status == 200 and not any(counts.values()):
            return None
        return f"the response is {status} {describe_counts(response)}; matches remain: {counts}"


run_reproduction(main)
