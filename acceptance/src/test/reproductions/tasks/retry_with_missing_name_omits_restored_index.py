"""operations-145 (W23): the retry of a by-query task on two named indices returns its first counts
and changes nothing, if one is restored from an earlier backup and the other is deleted.

--control does not delete the other index. --previous runs CEDARLINE_0_4_0.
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

EXECUTABLE = os.environ["CEDARLINE_0_4_0"] if "--previous" in sys.argv else CURRENT_EXECUTABLE
QUERY = {"term": {"seller": 42}}


def delete_listings(url):
    path, headers = "/drafts,listings/_delete_by_query", {"Idempotency-Key": "ban-seller-42"}
    status, response = call_api(url, "POST", path, {"query": QUERY}, headers)
    print(status, describe_counts(response))
    return status


def main():
    with Deployment() as deployment:
        url = deployment.form_cluster(1, executable=EXECUTABLE)[0].url
        for index in "drafts", "listings":
            create_index(url, index)
            write_documents(url, index, ((f"L{n}", {"seller": 42}) for n in range(10)))
        arguments = deployment.directory / "backup", "--url", url, "--index", "listings"
        run_checked("backup", *arguments, executable=EXECUTABLE)
        delete_listings(url)
        call_checked(url, "DELETE", "/listings" if CONTROL else "/drafts,listings")
        run_checked("restore", *arguments, executable=EXECUTABLE)
        status = delete_listings(url)
        if status == 200 and (count := count_documents(url, "listings", QUERY)):
            return f"the retry got 200, but the restored index keeps {count} of its 10 matches"
    return None


run_reproduction(main)
