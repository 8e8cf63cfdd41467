"""operations-130 (P2, O6): during a backup, a consumer is deleted and created again on the same
index, and another index joins a read alias of that index. The backup has the deleted consumer
instead of the live one, whose unread events are in no feed after the restore.

--control omits the change of the alias. BACKUP_EXECUTABLE selects another build's `backup`.
"""

import os

import backup_support
from backup_support import create_indices, run_during_backup
from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    read_feed,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True

EXECUTABLE = os.environ.get("BACKUP_EXECUTABLE", CURRENT_EXECUTABLE)
backup_support.start_command = lambda *arguments: start_command(*arguments, executable=EXECUTABLE)


def change_cluster(url):
    call_checked(url, "DELETE", "/_feed/audit")
    call_checked(url, "PUT", "/_feed/audit", {"index": "orders", "origins": ["client", "expiry"]})
    write_documents(url, "orders", ((f"O{number}", {"price": 1}) for number in range(100)))
    call_checked(url, "PUT", "/reviews", {"aliases": {} if CONTROL else {"everything": {}}})


def main():
    with Deployment() as deployment:
        source, directory = deployment.form_cluster(1)[0], deployment.directory / "backup"
        create_indices(source.url)
        call_checked(source.url, "PUT", "/orders", {"aliases": {"everything": {}}})
        call_checked(source.url, "PUT", "/_feed/audit", {"index": "orders"})
        run_during_backup(source.url, directory, lambda: change_cluster(source.url))
        source.kill()
        url = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")[0].url
        print(run_checked("restore", directory, "--url", url))
        call_checked(url, "POST", "/_feed/audit/_resume")
        call_checked(url, "POST", "/_feed/audit/_resolve?action=replay")
        call_checked(url, "POST", "/orders/_refresh")
        document_count = call_checked(url, "GET", "/orders/_count")["count"]
        event_count = len(read_feed(url, "audit")[0])
        origins = call_checked(url, "GET", "/_feed/audit")["origins"]
        if event_count != document_count:
            return (
                f"the restored index has {document_count} unread writes, but consumer audit gets"
                f" {event_count} events, and has the deleted consumer's origins {origins}"
            )
    return None


run_reproduction(main)
