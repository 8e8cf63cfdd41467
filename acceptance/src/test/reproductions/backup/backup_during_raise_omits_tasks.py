"""O5, docs/by-query.md#after-a-restore: a backup that overlaps the raise to feature level 4 has
format_version 4 and claims to hold the tasks of an index that was copied at level 3, but lacks
them. The retry of a task that had completed before the backup then runs again, even in the same
cluster.

--control raises the level before the backup, and with --late after it.
"""

import json
import os
import sys

from backup_support import create_indices, run_during_backup
from by_query_support import count_documents
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    read_feed,
    run_checked,
    upgrade_by_full_stop,
    write_documents,
)

from cluster import CONTROL, run_reproduction

REQUEST = (
    "POST",
    "/listings/_delete_by_query",
    {"query": {"term": {"seller": 42}}},
    {"Idempotency-Key": "remove-seller-42"},
)


def main():
    with Deployment() as deployment:
        nodes = deployment.form_cluster(1, executable=os.environ["CEDARLINE_0_4_0"])
        upgrade_by_full_stop(nodes)
        url, directory = nodes[0].url, deployment.directory / "backup"
        create_indices(url)
        write_documents(url, "listings", ((f"old{n}", {"seller": 42}) for n in range(10)))
        print("first:", call_checked(url, *REQUEST)["deleted"])
        write_documents(url, "listings", ((f"new{n}", {"seller": 42}) for n in range(7)))

        def raise_level():
            call_checked(url, "PUT", "/_cluster/feature_level?level=4")

        if CONTROL and "--late" not in sys.argv:
            raise_level()
        run_during_backup(url, directory, (lambda: None) if CONTROL else raise_level)
        raise_level()
        manifest = json.loads((directory / "manifest.json").read_text())
        print(
            "format_version",
            manifest["format_version"],
            [each.get("tasks") for each in manifest["indices"]],
        )
        call_checked(url, "DELETE", "/listings-1?discard_idempotency_keys=true")
        print(run_checked("restore", directory, "--url", url, "--index", "listings-1"))
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        status, response = call_api(url, *REQUEST)
        print("retry:", status, response)
        events = read_feed(url, "audit")[0]
        if events:
            return (
                "after the restore of a backup with format_version "
                f"{manifest['format_version']}, the"
                f" retry of a task that had completed before it got {status}, made "
                f"{len(events)} events,"
                f" and left {count_documents(url, 'listings')} of 7 later documents"
            )
    return None


run_reproduction(main)
