"""B2, B4: after a restore, `feed tail --commit` repeats the events it committed after the backup.

The backup lies between two runs of a periodic export. In the control, the export also runs just
before the backup. With `--previous`, PREVIOUS_CEDARLINE runs the same steps.
"""

import json
import os
import sys

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_checked,
    run_checked,
    run_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE


def export_event_ids(url: str) -> list[str]:
    arguments = ("feed", "tail", "audit", "--commit", "--exit-at-end", "--url", url)
    lines = run_checked(*arguments, executable=EXECUTABLE).splitlines()
    return [json.loads(line)["event_id"] for line in lines if line.startswith("{")]


def main() -> str | None:
    with Deployment() as deployment:
        (node,) = deployment.form_cluster(1, executable=EXECUTABLE)
        url = node.url
        call_checked(url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(url, "PUT", "/_feed/audit", {"index": "listings"})
        write_documents(url, "listings", ((f"L{number}", {"price": 1}) for number in range(100)))
        event_ids = export_event_ids(url) if CONTROL else []
        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", url, executable=EXECUTABLE)
        event_ids += export_event_ids(url)
        call_checked(url, "DELETE", "/_feed/audit")
        call_checked(url, "DELETE", "/listings")
        run_checked("restore", backup_directory, "--url", url, executable=EXECUTABLE)
        call_checked(url, "POST", "/_feed/audit/_resume")
        if not CONTROL and EXECUTABLE == CURRENT_EXECUTABLE:
            path = "/_feed/audit/_resolve?action=skip"
            exit_code, output = run_command("feed", "tail", "audit", "--exit-at-end", "--url", url)
            if exit_code == 0 or path not in output:
                return f"a read without a cursor is not refused: {output[-300:]}"
            call_checked(url, "POST", path)
        event_ids += export_event_ids(url)
        if len(event_ids) != 100:
            return f"100 writes gave {len(event_ids)} exported events"
    return None


run_reproduction(main)
