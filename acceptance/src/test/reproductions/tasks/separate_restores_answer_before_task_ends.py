"""W23, W24: a keyed `_delete_by_query` on two indices is running at a backup. The indices are
restored one after the other with `--index`. The advised repetition gets a 200 as soon as the
small second index is done, with its counts only, while the deletion in the first still runs under
another task id.

--control restores both indices with one command.
"""

from by_query_support import create_index, describe_counts, list_matching_ids
from operations_support import Deployment, call_api, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction

DOCUMENT_COUNTS = {"listings-1": 2000, "listings-2": 20}
QUERY = {"term": {"seller": 42}}


def delete_listings(url, parameters):
    path = f"/listings-*/_delete_by_query?scroll_size=10&refresh=true&{parameters}"
    return call_api(url, "POST", path, {"query": QUERY}, {"Idempotency-Key": "ban-seller-42"})


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1)
        for index, count in DOCUMENT_COUNTS.items():
            create_index(source.url, index)
            documents = {f"L{n}": {"seller": 41 + n % 2} for n in range(count)}
            index_documents(source.url, index, documents)
        delete_listings(source.url, "wait_for_completion=false&requests_per_second=0.01")
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        for names in [",".join(DOCUMENT_COUNTS)] if CONTROL else DOCUMENT_COUNTS:
            run_checked("restore", directory, "--url", target.url, "--index", names)
        status, response = delete_listings(target.url, "requests_per_second=200")
        remaining_count = len(list_matching_ids(target.url, "listings-*", QUERY))
        if status == 200 and remaining_count == 0 and response["deleted"] == response["total"]:
            return None
        return f"it got {status} {describe_counts(response)}, but {remaining_count} matches remain"


run_reproduction(main)
