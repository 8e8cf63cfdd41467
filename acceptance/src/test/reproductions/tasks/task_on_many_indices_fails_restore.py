"""O2, O4: a backup cannot be restored if a keyed by-query task with a large query was running on
many indices.

The query names 10,000 sellers, within the documented limit of 256 KiB. --control omits the key, so
the backup does not hold the task.
"""

import os

from by_query_support import count_documents, create_index
from operations_support import Deployment, call_checked, run_checked, run_command

from cluster import CONTROL, run_reproduction

INDEX_COUNT = int(os.environ.get("INDEX_COUNT", 40))
QUERY = {"terms": {"seller": [f"seller-{n:012}" for n in range(10_000)]}}


def main():
    with Deployment() as deployment:
        (source,) = deployment.form_cluster(1)
        mappings = {"properties": {"seller": {"type": "keyword"}}}
        for number in range(INDEX_COUNT):
            index = f"listings-{number:03}"
            create_index(source.url, index, mappings, {"number_of_shards": 1})
            call_checked(source.url, "PUT", f"/{index}/_doc/L1", {"seller": f"seller-{number:012}"})
        throttle = "wait_for_completion=false&scroll_size=1&requests_per_second=0.001"
        headers = {} if CONTROL else {"Idempotency-Key": "ban-sellers"}
        body = {"query": QUERY, "doc": {"hidden": True}}
        call_checked(source.url, "POST", f"/listings-*/_update_by_query?{throttle}", body, headers)
        directory = deployment.directory / "backup"
        run_checked("backup", directory, "--url", source.url)
        print("manifest bytes:", (directory / "manifest.json").stat().st_size)
        source.kill()
        (target,) = deployment.form_cluster(1, first_slot=1, directory_prefix="new-")
        exit_code, output = run_command("restore", directory, "--url", target.url)
        if exit_code == 0 and count_documents(target.url, "listings-*") == INDEX_COUNT:
            return None
        return f"restore exits with {exit_code}: {output[-400:]}"


run_reproduction(main)
