"""core-52 (W1, W3, O5): retries-13 also occurs if the write index is deleted and restored in
its own cluster. A dual write that the backup lacks then gets a 201, and is not applied.

v1 is a member without a flag, and v2 the write index. --control gives v1 is_write_index false.
The operator adds v2 to the alias again after the restore. CEDARLINE names another executable.
"""

import os

from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked, run_checked
from restore_redates_alias_switch import write_document

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
EXECUTABLE = os.environ.get("CEDARLINE", CURRENT_EXECUTABLE)


def main() -> str | None:
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        call_checked(url, "PUT", "/v1", {"aliases": {"listings": {}}})
        call_checked(url, "PUT", "/v2", {"aliases": {"listings": {"is_write_index": True}}})
        if CONTROL:
            call_checked(url, "PUT", "/v1/_alias/listings", {"is_write_index": False})
        write_document(url, "v1", "L1")
        expected = write_document(url, "listings", "L1")
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", url, executable=EXECUTABLE)
        write_document(url, "v1", "L2")
        write_document(url, "listings", "L2")
        call_checked(url, "DELETE", "/v2")
        run_checked("restore", directory, "--index", "v2", "--url", url, executable=EXECUTABLE)
        call_checked(url, "PUT", "/v2/_alias/listings", {"is_write_index": True})
        saved, lost = (write_document(url, "listings", each) for each in ("L1", "L2"))
        status = call_api(url, "GET", "/v2/_doc/L2")[0]
        result = (
            f"L1 got {expected}, and its retry {saved}; the retry of L2 got {lost},"
            f" and its get from v2 {status}"
        )
        print(result)
        return result if saved != expected or (lost[0] < 300 and status != 200) else None


if __name__ == "__main__":
    run_reproduction(main)
