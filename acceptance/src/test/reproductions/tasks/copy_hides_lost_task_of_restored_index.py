"""docs/by-query.md#after-a-restore: a task covers an index and its copy from `restore --as`, and
starts after a backup. One of them is restored from that backup. The retry must start a new task
there, but returns the first counts and changes nothing.

--control creates listings-eu with PUT instead of `restore --as`.
"""

from by_query_support import count_documents
from operations_support import Deployment, call_api, call_checked, run_checked, write_documents

from cluster import CONTROL, run_reproduction

TASK = (
    "POST",
    "/listings-*/_delete_by_query",
    {"query": {"term": {"seller": 42}}},
    {"Idempotency-Key": "remove-seller-42"},
)


def main():
    with Deployment() as deployment:
        url, directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        documents = [(f"L{n}", {"seller": 42}) for n in range(10)]
        write_documents(url, "listings-us", documents)
        run_checked("backup", directory, "--url", url)
        if CONTROL:
            write_documents(url, "listings-eu", documents)
        else:
            run_checked("restore", directory, "--url", url, "--as", "listings-eu")
        print("first:", call_checked(url, *TASK)["deleted"])
        call_checked(url, "DELETE", "/listings-us?discard_idempotency_keys=true")
        run_checked("restore", directory, "--url", url)
        status, response = call_api(url, *TASK)
        print("retry:", status, response)
        if status == 200 and (count := count_documents(url, "listings-us")):
            return (
                f"the retry got 200 with deleted={response['deleted']}, but the restored index "
                f"keeps {count} of its 10 matches"
            )
    return None


run_reproduction(main)
