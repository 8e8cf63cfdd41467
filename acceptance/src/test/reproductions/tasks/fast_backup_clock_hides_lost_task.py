"""W23: if the clock of the machine that runs `backup` is ahead, the retry of a task that followed
the backup reports changes that the restored index lacks, and makes none.

The nodes' clocks are right. The manual says that such a retry starts a new task. --control runs
`backup` with the right time. EXECUTABLE selects a release.
"""

import os
import subprocess

from by_query_support import count_documents, create_index, describe_counts
from operations_support import CURRENT_EXECUTABLE, Deployment, call_api, call_checked, run_checked
from writes_support import index_documents

from cluster import CONTROL, run_reproduction

QUERY = {"term": {"seller": 42}}


def delete_listings(url):
    headers = {"Idempotency-Key": "ban-seller-42"}
    return call_api(url, "POST", "/listings/_delete_by_query", {"query": QUERY}, headers)


def main():
    with Deployment() as deployment:
        executable = os.environ.get("EXECUTABLE", CURRENT_EXECUTABLE)
        (node,) = deployment.form_cluster(1, executable=executable)
        create_index(node.url, "listings")
        index_documents(node.url, "listings", {f"L{n}": {"seller": 41 + n % 2} for n in range(200)})
        directory = deployment.directory / "backup"
        clock = {
            "LD_PRELOAD": os.environ["FAKETIME_LIBRARY"],
            "FAKETIME": "+0" if CONTROL else "+120",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        command = [executable, "backup", directory, "--url", node.url]
        subprocess.run(command, env=os.environ | clock, check=True, timeout=120)
        delete_listings(node.url)
        call_checked(node.url, "DELETE", "/listings")
        run_checked("restore", directory, "--url", node.url, executable=executable)
        status, response = delete_listings(node.url)
        remaining_count = count_documents(node.url, "listings", QUERY)
        if status != 200 or remaining_count == 0:
            return None
        return f"it got {status} {describe_counts(response)}, but {remaining_count} matches remain"


run_reproduction(main)
