"""history-12 (B2, W16): after an index is deleted, the restore of an unrelated index under its name
lets a retry with a UUIDv7 key write again. All clocks are correct.

--control creates the name with `PUT`, after which the retry gets 422.
"""

from history_support import create_uuid7
from operations_support import Deployment, call_checked, run_checked
from restore_support import describe_repeated_write, send_keyed_write

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True


def main():
    with Deployment() as deployment:
        url, backup_directory = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        call_checked(url, "PUT", "/catalog/_doc/C1", {"price": 2})
        run_checked("backup", backup_directory, "--url", url)
        key = create_uuid7()
        response = send_keyed_write(url, key)[1]
        call_checked(url, "DELETE", "/listings")
        if CONTROL:
            call_checked(url, "PUT", "/listings")
        else:
            run_checked("restore", backup_directory, "--url", url, "--as", "listings")
        return describe_repeated_write(url, key, response)


run_reproduction(main)
