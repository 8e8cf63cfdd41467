"""P2, docs/by-query.md#retries: an alias moves to a copy from `restore --as`, a keyed by-query task
completes there, and the alias moves back to the source. The retry starts a second task in the
source, which no restore has touched. The retry of a single write gets its first answer.

--control creates listings-2 with PUT instead of `restore --as`.
"""

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

TASK = (
    "POST",
    "/listings/_delete_by_query",
    {"query": {"term": {"seller": 42}}},
    {"Idempotency-Key": "remove-seller-42"},
)
WRITE = ("PUT", "/listings/_doc/K1", {"seller": 1}, {"Idempotency-Key": "edit-1"})


def move_alias(url, source, target):
    actions = [
        {"remove": {"index": source, "alias": "listings"}},
        {"add": {"index": target, "alias": "listings"}},
    ]
    call_checked(url, "POST", "/_aliases", {"actions": actions})


def main():
    with Deployment() as deployment:
        url, directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        documents = [(f"old{n}", {"seller": 42}) for n in range(10)]
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        write_documents(url, "listings", documents)
        if CONTROL:
            write_documents(url, "listings-2", documents)
        else:
            run_checked("backup", directory, "--url", url)
            run_checked("restore", directory, "--url", url, "--as", "listings-2")
        move_alias(url, "listings-1", "listings-2")
        print("first:", call_checked(url, *TASK)["deleted"])
        first_write = call_checked(url, *WRITE)
        move_alias(url, "listings-2", "listings-1")
        write_documents(url, "listings", ((f"new{n}", {"seller": 42}) for n in range(7)))
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        print(
            "the single write is recognized:",
            call_checked(url, *WRITE)["_event_id"] == first_write["_event_id"],
        )
        status, response = call_api(url, *TASK)
        print("retry:", status, response)
        if events := read_feed(url, "audit")[0]:
            later_count = sum(event["id"].startswith("new") for event in events)
            return (
                f"the retry of a completed task got {status}, and ran again in the source "
                "of the copy:"
                f" {len(events)} delete events, {later_count} of them for documents written "
                "after the first request"
            )
    return None


run_reproduction(main)
