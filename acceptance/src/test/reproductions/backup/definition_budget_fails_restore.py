"""operations-41 (O7, docs/backup.md#what-a-restore-changes): a backup whose mappings have grown
beyond 1/32 of the heap cannot be restored into an equal cluster, and no index opens.

--control stays below that size. --previous runs release 0.2.0.
"""

import os
import sys

from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    run_checked,
    run_command,
)

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
INDEX_COUNT = 80 if CONTROL else 110
FIELD_COUNT = 900
FIELD_NAME_LENGTH = 200


def main() -> str | None:
    with Deployment() as deployment:
        [source] = deployment.form_cluster(1, executable=EXECUTABLE)
        names = [f"tenant-{number:03}" for number in range(INDEX_COUNT)]
        settings = {"number_of_shards": 1, "number_of_replicas": 0}
        for name in names:
            call_checked(source.url, "PUT", f"/{name}", {"settings": settings})
            call_checked(source.url, "PUT", f"/{name}/_doc/L1", {"price": 1})
        properties = {
            f"field{number}".ljust(FIELD_NAME_LENGTH, "x"): {"type": "keyword"}
            for number in range(FIELD_COUNT)
        }
        for name in names:
            call_checked(source.url, "PUT", f"/{name}/_mapping", {"properties": properties})
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url, executable=EXECUTABLE)
        source.kill()
        [target] = deployment.form_cluster(1, 10, "new-", executable=EXECUTABLE)
        exit_code, output = run_command(
            "restore", directory, "--url", target.url, executable=EXECUTABLE
        )
        statuses = [call_api(target.url, "GET", f"/{name}/_doc/L1")[0] for name in names]
        if exit_code == 0 and set(statuses) == {200}:
            return None
        return (
            f"restore exited with {exit_code}; {statuses.count(200)} of {INDEX_COUNT} indices are"
            f" open and {statuses.count(409)} unfinished: {output[-220:]}"
        )


run_reproduction(main)
