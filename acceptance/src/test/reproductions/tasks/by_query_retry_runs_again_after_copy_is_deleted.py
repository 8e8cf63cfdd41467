"""operations-131 (P2), the remainder of operations-114: the source was itself once restored. Its
alias moves to a `restore --as` copy, a keyed task completes there, the alias moves back, and the
copy is deleted. The retry runs again in the source, also on later documents.

--control keeps the copy.
"""

import random
import time
import uuid

from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction


def create_uuid7():
    value = time.time_ns() // 1_000_000 << 80 | 0x7 << 76 | 0x2 << 62 | random.getrandbits(62)
    return str(uuid.UUID(int=value))


TASK = (
    "POST",
    "/listings/_delete_by_query",
    {"query": {"term": {"seller": 42}}},
    {},
)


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
        for document_id, source in documents:
            call_checked(url, "PUT", f"/listings/_doc/{document_id}", source)
        run_checked("backup", deployment.directory / "earlier", "--url", url)
        deployment.servers[0].kill()
        url = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")[0].url
        run_checked("restore", deployment.directory / "earlier", "--url", url)
        run_checked("backup", directory, "--url", url)
        run_checked("restore", directory, "--url", url, "--as", "listings-2")
        move_alias(url, "listings-1", "listings-2")
        TASK[3]["Idempotency-Key"] = create_uuid7()
        print("first:", call_checked(url, *TASK)["deleted"])
        move_alias(url, "listings-2", "listings-1")
        if not CONTROL:
            call_checked(url, "DELETE", "/listings-2")
        write_documents(url, "listings", ((f"new{n}", {"seller": 42}) for n in range(7)))
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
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
