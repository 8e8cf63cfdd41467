"""operations-45 (B2, docs/backup.md#what-a-backup-holds): `backup` of release 0.2.0 reports a
complete backup of a cluster at feature level 2, but omits its consumers' undelivered events.

--control takes the backup with this build.
"""

import os

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    read_feed,
    run_checked,
    run_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EVENT_COUNT = 100


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1)[0].url
        call_checked(url, "PUT", "/listings")
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_documents(url, "listings", ((f"L{n}", {"price": n}) for n in range(EVENT_COUNT)))
        directory = deployment.directory / "backup"
        executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
        exit_code, output = run_command("backup", directory, "--url", url, executable=executable)
        if exit_code != 0:
            if "release 0.4.0 or later" not in output or (directory / "SHA256SUMS").exists():
                return f"the backup failed for another reason, or counts as complete: {output}"
            run_checked("backup", directory, "--url", url)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", directory, "--url", url)
        call_checked(url, "POST", "/_feed/audit/_resume")
        call_checked(url, "POST", "/_feed/audit/_resolve?action=replay")
        event_count = len(read_feed(url, "audit")[0])
        if event_count == EVENT_COUNT:
            return None
        return f"after a backup at level 2, the consumer has {event_count} of {EVENT_COUNT} events"


run_reproduction(main)
