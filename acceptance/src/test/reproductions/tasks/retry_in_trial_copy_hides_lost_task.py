"""operations-146 (W23): a by-query task on a pattern follows a backup, and its index is deleted. A
retry runs in a trial copy from `restore --as`. After the restore under the index's own name, every
retry returns the copy's counts and changes nothing.

--control sends no retry between the two restores.
"""

from by_query_support import count_documents, create_index, describe_counts
from operations_support import Deployment, call_api, call_checked, run_checked, write_documents

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
QUERY = {"term": {"seller": 42}}


def delete_listings(url):
    path, headers = "/listings-*/_delete_by_query", {"Idempotency-Key": "ban-seller-42"}
    status, response = call_api(url, "POST", path, {"query": QUERY}, headers)
    print(status, describe_counts(response))
    return status


def main():
    with Deployment() as deployment:
        url, directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        create_index(url, "listings-1")
        write_documents(url, "listings-1", ((f"L{n}", {"seller": 42}) for n in range(10)))
        run_checked("backup", directory, "--url", url)
        delete_listings(url)
        call_checked(url, "DELETE", "/listings-1")
        run_checked("restore", directory, "--url", url, "--as", "listings-trial")
        if not CONTROL:
            delete_listings(url)
        run_checked("restore", directory, "--url", url)
        statuses = [delete_listings(url) for _ in range(2)]
        if statuses == [200, 200] and (count := count_documents(url, "listings-1", QUERY)):
            return f"two retries got 200, but the restored index keeps {count} of its 10 matches"
    return None


run_reproduction(main)
