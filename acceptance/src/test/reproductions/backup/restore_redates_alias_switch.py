"""retries-11 (W1, W3, O5): a restore replaces the time of an alias switch by its own, so dual
writes get the former index's response, and those that the backup lacks are not applied.

The alias moves by adding v2 with is_write_index, and v1 stays a member without a flag. A client
sends each edit to v1 and then through the alias, under one key, and with a second key after the 422
for an ambiguous one. L1 has both writes in the backup, and L2 only the first. --control gives v1
is_write_index false. --previous runs PREVIOUS_CEDARLINE.
"""

import os
import sys

from history_support import create_uuid7, is_ambiguous
from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    run_checked,
)

from cluster import CONTROL, run_reproduction

EXECUTABLE = os.environ["PREVIOUS_CEDARLINE"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
KEYS = {document_id: (create_uuid7(), create_uuid7()) for document_id in ("L1", "L2")}


def write_document(url: str, name: str, document_id: str) -> tuple[int, str | None]:
    """Returns the status and the _index of the response."""
    for key in KEYS[document_id]:
        headers = {"Idempotency-Key": key}
        response = call_api(url, "PUT", f"/{name}/_doc/{document_id}", {"price": 1}, headers)
        if not is_ambiguous(response):
            break
    return response[0], response[1].get("_index")


def main() -> str | None:
    with Deployment() as deployment:
        [source] = deployment.form_cluster(1, executable=EXECUTABLE)
        call_checked(source.url, "PUT", "/v1", {"aliases": {"listings": {}}})
        call_checked(source.url, "PUT", "/v2", {"aliases": {"listings": {"is_write_index": True}}})
        if CONTROL:
            call_checked(source.url, "PUT", "/v1/_alias/listings", {"is_write_index": False})
        write_document(source.url, "v1", "L1")
        expected = [write_document(source.url, "listings", "L1")]
        write_document(source.url, "v1", "L2")
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url, executable=EXECUTABLE)
        expected.append(write_document(source.url, "listings", "L2"))
        source.kill()
        [target] = deployment.form_cluster(1, 10, "new-", executable=EXECUTABLE)
        run_checked("restore", directory, "--url", target.url, executable=EXECUTABLE)
        actual = [write_document(target.url, "listings", document_id) for document_id in KEYS]
        status = call_api(target.url, "GET", "/v2/_doc/L2")[0]
        if actual != expected or status != 200:
            return (
                f"the writes got {expected}, and their retries after the restore {actual};"
                f" a get of L2 from v2 returns {status}"
            )
    return None


if __name__ == "__main__":
    run_reproduction(main)
