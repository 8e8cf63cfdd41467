"""limits-41 (O4): a field that is mapped right after a restore has created its index indexes the
restored documents, although they were written without it.

The trigger is a race, so the script restores several times. --control maps the field afterwards.
"""

import time

from by_query_support import count_documents
from operations_support import (
    Deployment,
    call_api,
    call_checked,
    finish_command,
    run_checked,
    start_command,
    write_documents,
)

from cluster import CONTROL, run_reproduction

RESTORE_COUNT = 8
UPDATE = {"properties": {"color": {"type": "keyword"}}}


def main() -> str | None:
    with Deployment() as deployment:
        url, backup = deployment.form_cluster(1)[0].url, deployment.directory / "backup"
        definition = {"settings": {"number_of_shards": 2}, "mappings": {"dynamic": False}}
        call_checked(url, "PUT", "/listings", definition)
        write_documents(url, "listings", ((str(n), {"color": "red"}) for n in range(200)))
        run_checked("backup", backup, "--url", url)
        for number in range(RESTORE_COUNT):
            name = f"copy-{number}"
            process = start_command("restore", backup, "--url", url, "--as", name)
            while not CONTROL and call_api(url, "PUT", f"/{name}/_mapping", UPDATE)[0] == 404:
                assert process.poll() is None, "the restore ended without an index"
                time.sleep(0.001)
            exit_code, output = finish_command(process, 60)
            assert exit_code == 0, output
            call_checked(url, "PUT", f"/{name}/_mapping", UPDATE)
            if match_count := count_documents(url, name, {"term": {"color": "red"}}):
                return f"{match_count} restored documents match a field that was mapped later"
    return None


run_reproduction(main)
