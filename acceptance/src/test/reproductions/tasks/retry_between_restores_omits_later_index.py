"""operations-144 (W23): a by-query task on an alias of two indices follows a backup, which a new
cluster restores one index at a time. A retry between the two restores gets 200 for the first index,
and then no retry changes the second.

--control sends no retry between the restores. --previous runs CEDARLINE_0_4_0.
"""

import os
import sys

from by_query_support import count_documents, create_index, describe_counts
from operations_support import (
    CURRENT_EXECUTABLE,
    Deployment,
    call_api,
    call_checked,
    run_checked,
    write_documents,
)

from cluster import CONTROL, run_reproduction

RUNS_IN_CI = True
EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
INDICES = ["listings-1", "listings-2"]
QUERY = {"term": {"seller": 42}}


def delete_listings(url):
    path, headers = "/listings/_delete_by_query", {"Idempotency-Key": "ban-seller-42"}
    status, response = call_api(url, "POST", path, {"query": QUERY}, headers)
    print(status, describe_counts(response))
    return status


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1, executable=EXECUTABLE)
        for index in INDICES:
            create_index(source.url, index)
            call_checked(source.url, "PUT", f"/{index}/_alias/listings")
            write_documents(source.url, index, ((f"L{n}", {"seller": 42}) for n in range(10)))
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url, executable=EXECUTABLE)
        delete_listings(source.url)
        source.kill()
        url = deployment.form_cluster(1, 1, "new-", executable=EXECUTABLE)[0].url
        for index in INDICES:
            run_checked("restore", directory, "--url", url, "--index", index, executable=EXECUTABLE)
            if not CONTROL or index == INDICES[-1]:
                status = delete_listings(url)
        if (members := sorted(call_checked(url, "GET", "/_alias/listings"))) != INDICES:
            raise RuntimeError(f"the alias has the members {members}, expected {INDICES}")
        counts = {index: count_documents(url, index, QUERY) for index in INDICES}
        if status == 200 and any(counts.values()):
            return f"the retry after both restores got 200, but matches remain: {counts}"
    return None


run_reproduction(main)
