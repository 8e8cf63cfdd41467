"""operations-140 (W22, O4): a `_delete_by_query` on a pattern answers 200 without a failure, but
omits an index that is being restored. Its retry after the restore changes nothing either.

The restore is paused with SIGSTOP, as a large index would delay it. --control sends the request
after the restore. --previous runs CEDARLINE_0_4_0.
"""

import os
import signal
import sys
import time

from by_query_support import count_documents, create_index, describe_counts
from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
DOCUMENT_COUNTS = {"listings-1": 1000, "listings-2": 20000}
QUERY = {"term": {"seller": 42}}


def delete_listings(url):
    path, headers = "/listings-*/_delete_by_query", {"Idempotency-Key": "ban-seller-42"}
    status, response = call_api(url, "POST", path, {"query": QUERY}, headers)
    print(status, describe_counts(response) if status == 200 else response["error"]["type"])
    return status


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        for index, count in DOCUMENT_COUNTS.items():
            create_index(url, index)
            write_documents(url, index, ((f"L{n}", {"seller": n % 100}) for n in range(count)))
        directory = deployment.directory / "backup"
        options = "--url", url, "--index", "listings-2"
        run_checked("backup", directory, *options, executable=EXECUTABLE)
        call_checked(url, "DELETE", "/listings-2")
        process = start_command("restore", directory, *options, executable=EXECUTABLE)
        while call_api(url, "GET", "/listings-2/_doc/L1")[0] != 409:
            if process.poll() is not None:
                raise RuntimeError("restore ended before it could be paused")
            time.sleep(0.005)
        process.send_signal(signal.SIGSTOP)
        try:
            first_status = None if CONTROL else delete_listings(url)
        finally:
            process.send_signal(signal.SIGCONT)
            exit_code, output = finish_command(process)
        if exit_code != 0:
            raise RuntimeError(f"restore exited with {exit_code}: {output}")
        last_status = delete_listings(url)
        counts = {index: count_documents(url, index, QUERY) for index in DOCUMENT_COUNTS}
        if any(counts.values()):
            return f"the request got {first_status} and {last_status}; matches remain: {counts}"
    return None


run_reproduction(main)
