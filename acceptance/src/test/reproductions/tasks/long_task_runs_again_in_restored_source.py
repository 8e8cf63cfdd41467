"""core-210 (P2): a keyed task completes in a `restore --as` copy, and the alias moves back to the
source. Both indices are backed up and restored. The retry then runs again in the restored source,
also on later documents, if the task took longer than the restore.

--control omits the throttle, so that the task is short.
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

THROTTLE = "" if CONTROL else "?scroll_size=1&requests_per_second=1"
TASK = (
    "POST",
    f"/listings/_delete_by_query{THROTTLE}",
    {"query": {"term": {"seller": 42}}},
    {"Idempotency-Key": "remove-seller-42"},
)


def move_alias(url, source, target):
    actions = [
        {"remove": {"index": source, "alias": "listings"}},
        {"add": {"index": target, "alias": "listings"}},
    ]
    call_checked(url, "POST", "/_aliases", {"actions": actions})


def main():
    with Deployment() as deployment:
        url, directory = deployment.form_cluster(1)[0].url, deployment.directory
        call_checked(url, "PUT", "/listings-1", {"aliases": {"listings": {}}})
        write_documents(url, "listings", ((f"old{n}", {"seller": 42}) for n in range(12)))
        run_checked("backup", directory / "first", "--url", url)
        run_checked("restore", directory / "first", "--url", url, "--as", "listings-2")
        move_alias(url, "listings-1", "listings-2")
        first = call_checked(url, *TASK)
        print("first:", first["deleted"], "deleted in", first["took"], "ms")
        move_alias(url, "listings-2", "listings-1")
        write_documents(url, "listings", ((f"new{n}", {"seller": 42}) for n in range(7)))
        if call_checked(url, *TASK)["deleted"] != first["deleted"]:
            raise RuntimeError("the retry before the backup did not get the first answer")
        run_checked("backup", directory / "second", "--url", url)
        deployment.servers[0].kill()
        url = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")[0].url
        run_checked("restore", directory / "second", "--url", url)
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        status, response = call_api(url, *TASK)
        print("retry:", status, response)
        if events := read_feed(url, "audit")[0]:
            later_count = sum(event["id"].startswith("new") for event in events)
            return (
                f"the retry of a task that had completed before the backup got {status}, "
                "and ran again:"
                f" {len(events)} delete events, {later_count} of them for documents written "
                "after the first request"
            )
    return None


run_reproduction(main)
