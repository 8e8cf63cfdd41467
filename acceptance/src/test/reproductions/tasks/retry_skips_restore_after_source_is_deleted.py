"""core-211: a restored index and a later `restore --as` of the same backup exist. A keyed task runs
in the first, the alias moves to the second, and the first is deleted. The retry gets 200 with the
first counts, although the index behind the alias has none of the changes.

--control keeps the first index.
"""

from operations_support import Deployment, call_api, call_checked, run_checked, write_documents

from cluster import CONTROL, run_reproduction

TASK = (
    "POST",
    "/listings/_delete_by_query",
    {"query": {"term": {"seller": 42}}},
    {"Idempotency-Key": "remove-seller-42"},
)


def main():
    with Deployment() as deployment:
        url, directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        write_documents(url, "listings", ((f"old{n}", {"seller": 42}) for n in range(12)))
        run_checked("backup", directory, "--url", url)
        call_checked(url, "DELETE", "/listings-1")
        run_checked("restore", directory, "--url", url)
        run_checked("restore", directory, "--url", url, "--as", "listings-2")
        print("first:", call_checked(url, *TASK)["deleted"])
        actions = [
            {"remove": {"index": "listings-1", "alias": "listings"}},
            {"add": {"index": "listings-2", "alias": "listings"}},
        ]
        call_checked(url, "POST", "/_aliases", {"actions": actions})
        if not CONTROL:
            call_checked(url, "DELETE", "/listings-1")
        status, response = call_api(url, *TASK)
        call_checked(url, "POST", "/listings/_refresh")
        match_count = call_checked(url, "GET", "/listings/_count")["count"]
        if status == 200 and match_count:
            return (
                f"the retry got 200 with deleted={response['deleted']}, but {match_count} of 12 "
                "matches remain behind the alias"
            )
    return None


run_reproduction(main)
