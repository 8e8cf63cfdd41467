"""feed-28 (F1; docs/backup.md): after a backup of 0.2.0 is restored at feature level 2, the usual
PUT of a consumer gets 409 instead of setting the credentials of its sink.

--control takes the backup from the current release.
"""

import os

from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked, run_checked

from cluster import BASE_PORT, CONTROL, run_reproduction


def main() -> str | None:
    executable = CURRENT_EXECUTABLE if CONTROL else os.environ["PREVIOUS_CEDARLINE"]
    sink_url = f"https://127.0.0.1:{BASE_PORT + 9}"
    sink = {"type": "queue", "url": sink_url, "topic": "audit", "api_key": "example"}
    consumer = {"index": "listings", "sink": sink}
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1, executable=executable)
        call_checked(source.url, "PUT", "/listings", {"settings": {"number_of_replicas": 0}})
        call_checked(source.url, "PUT", "/_feed/audit", consumer)
        backup_directory = deployment.directory / "backup"
        run_checked("backup", backup_directory, "--url", source.url, executable=executable)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="target-")
        run_checked("restore", backup_directory, "--url", target.url)
        level = call_checked(target.url, "GET", "/_cluster/feature_level")["level"]
        status = call_api(target.url, "PUT", "/_feed/audit", consumer)[0]
        if status != 200:
            return f"at feature level {level}, the usual PUT got {status}"
    return None


run_reproduction(main)
